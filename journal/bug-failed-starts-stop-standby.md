# Two failed starts of the committer stopped its healthy standby

A model found it, testing the [in-sync set](in-sync-set.md) with the committer's HTTP port in use. No release had it.

- **Cause.** Each start raised the fence by 2 before any contact with the standby. Two raises without a copy looked like an exclusion.
- **Fix.** The start's raise waits until every standby has the set of the present fence. Changes wait for the raise. A standby that is down, or busy for 10 s, is excluded instead.
- **Cost.** A committer's first change waits for one round of copies; not measured.
- **Tests.** `InSyncSetTest.standbyKeepsDecidingWhileItsCommitterFailsToStart`, `CustomerFaultTest`.
