# In a partition, one change of secrets at the excluded standby stopped both hosts

A model found it, testing the [in-sync set](in-sync-set.md) with `budget block`. No release had it.

- **Cause.** The standby took over and changed the secrets. That outdated the only host in sync, and left the standby out of sync.
- **Fix.** An excluded standby that cannot reach its committer refuses the change, and defers a queued request. A removal of hosts still applies, since it is the way out if the committer is lost.
  The committer cannot go on instead, because it lacks the new block or credential.
- **Cost.** With a lost committer, such a change needs `standby remove` first.
- **Tests.** `InSyncSetTest.cutOffStandbyRefuses…` and `cutOffStandbyDefers…`, `CustomerFaultTest`.
