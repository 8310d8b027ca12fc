# The previous link tokens kept opening sealed answers after their overlap, while no host could commit

A model found it, testing ff77d149. It was never released.

- **Symptom.** Under `guess_limit = 0`, a route with the previous tokens was `valid` 45 s after the overlap, while a host was `ready` and had no warning.
  Either the only host's disk was full, or the committer was down and its standby ran 0.3.0. The same held while all hosts were down.
- **Cause.** Since 300b1649 an overlap's bundle held each answer under the previous key too. A bundle has no expiry, so only another epoch ended that, which needs a host of this version and a write.
- **Fix.** That commit was undone. [Its replacement](bug-overlap-opens-no-sealed-answer.md) has each relay check the overlap against its clock, as a host does for each live question.
  A fix for each trigger would have left the case in which all hosts are down.
- **Cost.** That of the replacement.
- **Test.** `SealingTest.previousTokensOpenNoSealedAnswerAfterTheOverlapWithoutAnotherEpoch`.
