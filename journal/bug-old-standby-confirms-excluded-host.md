# A standby of 0.3.0 kept an excluded, upgraded standby deciding routes from replaced customers

A model found it, testing a rolling upgrade of three hosts to the [in-sync set](in-sync-set.md).

- **Cause.** A copy without a set counted as in sync, although only a committer's copy shows that no set is issued.
- **Fix.** A read ignores such a copy. A search accepts it only if every other host has replied, and none of the local set has been removed.
- **Cost.** The upgraded standby stops as it would beside an upgraded one.
- **Test.** `InSyncSetTest.copyWithoutASetDoesNotConfirmAnExcludedStandby`.
