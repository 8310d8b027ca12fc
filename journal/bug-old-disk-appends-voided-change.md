# After a forced recovery, a committer on an old disk appended a change that the recovery had voided

A model found it with seed 75 of `RandomHostFaultsTest`, which failed in 2 of 8 runs.

- **Trigger.** The disk was copied while a change of providers was pending. A forced recovery lowers the fence, and the log reaches that change's fence and preceding epoch again, with the same committer. That host then restarts on the copy.
- **Symptom.** All hosts had the providers of the failed change, with the customers of a later one.
- **Cause.** A store identifies a pending change by its fence alone, which a recovery reuses.
- **Fix.** A committer that starts voids a pending change of providers or peers whose edits have an earlier [generation](bug-lost-replica-revision-outranks-later-customers.md) than the log.
  It keeps the row, as a rejoin does, so that it recognizes a late append. A change whose edits are in effect is [still repeated](bug-restart-voids-repetition.md).
- **Rejected.** Raising the fence in place of the append. A host on an old disk is often out of sync, and must then not raise it.
- **Remains.** The change is still appended if its edits do not show the earlier generation: beside a host of 0.3.0 and, by the code, without a standby or after a recovery that starts no new generation.
  Pending secrets have no generation.
- **Cost.** A change that a forced recovery and a restart interrupt is no longer completed; it was not acknowledged. No format changes.
- **Tests.** `RepeatedCommitmentTest.oldDiskDoesNotAppend…`. `oldDiskBesideAnOlderHost…` is expected to fail.
