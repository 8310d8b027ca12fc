# After a failed change of customers was repeated at a standby, a partitioned host kept the other list

A model found it while testing the fixes of 0.4.0 on real processes. No release had it in this form.

- **Symptom.** The host stayed `ready`, and returned a false `route_leak` 35 s later.
- **Cause.** The failed change was in effect on the hosts that had received it. The standby took the request for a repetition, which needed no other host.
- **Fix.** A change is pending until the [in-sync set](in-sync-set.md) has it, and the committer orders a repetition like any other change.
- **Cost.** See the in-sync set.
- **Test.** `InSyncSetTest.standbyThatRepeatsOrUndoesAFailedChangeLeavesNoHostWithTheOtherList`.
