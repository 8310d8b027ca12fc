# A committer on an old or empty disk readmitted its excluded standby, and both served replaced customers

A model found it, testing the [in-sync set](in-sync-set.md). Release 0.3.0 hid that loss too.

- **Cause.** A committer counted as in sync at any lag of the fence, so that a crash during its own exclusion would not stop it.
- **Fix.** It saves the planned fence before it appends an exclusion. If it starts 4 or more behind the log without that record, it is out of sync until it has the copy of a host in sync, or a policy with all three lists.
- **Cost.** One more store write for each exclusion, and 4 bytes in a stored network; not measured. A committer that cannot write excludes nobody.
  A backup from before two of the committer's starts looks the same, which [`restore` makes up for](bug-restored-committer-stays-behind.md).
- **Tests.** `InSyncSetTest.committerThatHasLostTheRecordOfAnExclusionDecidesNothing` and `committerThatCrashesDuringAnExclusion…`, `CustomerFaultTest`.
