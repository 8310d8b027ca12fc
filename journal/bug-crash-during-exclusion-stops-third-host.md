# A committer that died while it excluded one standby stopped the other too

A model found it by reading the [in-sync set](in-sync-set.md). No change was lost, and the hosts recovered when the committer returned.

- **Cause.** An exclusion invalidates the set of both standbys, and the log does not say which is meant. The healthy one got the next set a sync and a copy later.
- **Fix.** The healthy one gets the plan before the append, and assumes the next set if the fence is exactly 4 higher. Only an exclusion from the same fence by the same committer can end there.
  So a committer that has restarted, or now wants to exclude the plan's holder, first raises the fence by 2.
- **Rejected.** A different increment for each standby: takeovers can fill the gap between any two. Takeovers through the excluded standby: the other would have to read the log's history.
- **Cost.** With three hosts, one round of copies before an exclusion. Two more commands if a committer starts without a standby, or changes its plan. Not measured.
- **Tests.** `InSyncSetTest.secondHostSurvivesACommitterThatCrashes…`, `standbyThatAnInterruptedExclusionRetains…` and the two `…ExcludesAStandbyThatHolds…`, `CustomerFaultTest`.
