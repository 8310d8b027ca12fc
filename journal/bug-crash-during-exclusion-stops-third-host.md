# Open: a committer that dies while it excludes one standby stops the other too

A model found it by reading the [in-sync set](in-sync-set.md). No change is lost, and the hosts recover when the committer returns.

- **Cause.** An exclusion invalidates the set of both standbys, and the log does not say which is meant. The healthy one gets the next set a sync and a copy later.
- **Considered, not tried.** Sending the next set in advance is unsafe: after a restart, the committer can reach the same fence by excluding the other standby.
  The takeovers could pass through the excluded standby, but the other would have to read that from the log's history.
- **Test.** `InSyncSetTest.secondHostSurvivesACommitterThatCrashesWhileItExcludesTheThird`, an expected failure.
