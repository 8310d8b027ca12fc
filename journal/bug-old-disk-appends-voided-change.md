# After a forced recovery, a committer on an old disk can append a change that the recovery has voided

Open. A model found it with seed 75 of `RandomHostFaultsTest`, which failed in 2 of 8 runs.

- **Trigger.** The disk was copied while a change of providers was pending. A forced recovery lowers the fence, and the log reaches that change's fence and preceding epoch again, with the same committer. That host then restarts on the copy.
- **Symptom.** All hosts have the providers of the failed change, with the customers of a later one.
- **Cause.** A store identifies a pending change by its fence alone, which a recovery reuses.
- **Fix.** None attempted. The store would have to record the log's [generation](bug-lost-replica-revision-outranks-later-customers.md) beside that fence.
  The generation in the change's edits does not serve: beside a host of 0.3.0 it is omitted, and the committer would void a change that the log may still accept.
- **Test.** `RepeatedCommitmentTest.oldDiskDoesNotAppend…`, expected to fail.
