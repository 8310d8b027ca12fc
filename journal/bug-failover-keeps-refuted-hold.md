# FailoverClient kept a hold that the other host refuted

Found by a model; 0.5.0 has it too. A path was repaired during a log outage, and only the host without the route recovered. It proved the repaired hop, but with the reason `unreachable`, since the origin's node was down.

**Cause.** `Repeater` discarded a result with such a reason before it checked whether the result [refutes the leak](leak-end.md).

**Fix.** A refutation ends a move or a repeated announcement, whatever its reason.

**Test.** `RepeaterHoldTest.refutationByTheOtherHostEndsTheHoldAlthoughAnAnswerIsMissing`.
