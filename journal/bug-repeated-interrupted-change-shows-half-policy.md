# When a forced recovery lost an epoch and the next change was interrupted, a standby combined the lists of two policies

A model found it with separate processes, by testing the [fix for pending repetitions](bug-pending-repetition-shows-half-change.md).

- **Symptom.** A standby was `ready` with the providers of the log's epoch and the customers of the lost one. Removing the committer at that time made it permanent.
- **Cause.** The committer repeats its latest commitment, which was the interrupted one. Its edits had never taken effect, so no host recognized the repetition by them.
- **Fix.** The committer puts those edits into effect in the write that saves the repetition.
- **Cost.** None.
- **Test.** `RepeatedCommitmentTest.standbyIsNotReadyWhileAnInterrupted…`.
