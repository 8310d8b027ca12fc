# `FailoverClient` gave up a proven leak for a result that lacked an answer

Found by a model, testing 0.5.0: after a pause of 2 s, a leak with a non-member origin moved to a standby that could not ask the leaker's provider, and was accepted.

**Cause.** `Repeater.isConclusive` read only the reason, and `no_commitment` hid the `unreachable` of a later hop.

**Fix.** Another host's result replaces a leak of a connected host only if it proves or [refutes](leak-end.md) it. That also covers the repetition of a first request. A move that fails so is tried again each second.
Reordering the reasons was not tried, since `budget_exceeded` and `bad_proof` would have remained.

**Cost.** The client keeps the prefix and the path of each leak, about 200 bytes. A hold at a stale host outlasts a standby's fresh result that lacks the leak's answers.

**Test.** `RepeaterHoldTest.leakStaysRejectedUntilAnswersRefuteIt` and `firstProofOutweighsAStandbyThatLacksItsAnswer`.
