# In a partition, one change of secrets at the excluded standby stopped both hosts

A model found it, testing the [in-sync set](in-sync-set.md) with `budget block`. No release had it.

- **Cause.** The standby took over and changed the secrets. That outdated the only host in sync, and left the standby out of sync.
- **Fix.** An excluded standby that cannot reach its committer refuses the change, and defers a queued request. A removal of hosts still applies, since it is the way out if the committer is lost.
  The committer cannot go on instead, because it lacks the new block or credential.
  It counts as reaching the committer only once that has replied to a fetch: going by the last heartbeat failed `CustomerFaultTest` once, when the partition was under 400 ms old.
- **Cost.** With a lost committer, such a change needs `standby remove` first.
- **Tests.** `InSyncSetTest.cutOffStandbyRefuses…` and `cutOffStandbyDefers…`, `CustomerFaultTest`.
