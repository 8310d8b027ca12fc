# A forced recovery committed the providers of a change that a restore or a rejoin had voided

A model found it by reading the fix of a [similar bug](bug-second-recovery-repeats-voided-change.md), and another reproduced it in a test.

- **Symptom.** The hosts had the providers of a failed change in place of the acknowledged ones.
- **Cause.** A restore or a rejoin erases the fence of a pending commitment, and keeps the row because the log may still accept it. Nothing dropped that row until the next epoch.
  When a recovery lost the current epoch, the row passed for the latest acknowledged one.
- **Fix.** The host drops such a change of providers or peers once a later change of customers is in effect. A committer makes that only when no change is pending.
  Until then, a recovery may repeat the interrupted change, whole.
- **Cost.** None.
- **Test.** `RepeatedCommitmentTest.recoveryDoesNotRepeatAVoidedChange…`.
