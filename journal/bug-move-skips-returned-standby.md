# `move` lost changes of customers if its backup was taken while the standby was down

A model found it, testing the [in-sync set](in-sync-set.md). Release 0.3.0 lost them too.

- **Cause.** The backup's set named only the replaced host, so the move did not wait for the standby. But that set can grow under the same fence.
- **Fix.** The move trusts such a set, or an empty one, only after every other host has replied.
- **Cost.** If the standby is lost too, the move needs `policy set` with all three lists.
- **Test.** `MoveDataLossTest.moveWaitsForAStandbyThatWasExcludedAtTheTimeOfTheBackup`.
