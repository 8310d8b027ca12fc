# After a failover and a forced recovery, an earlier lost epoch undoes a change of sealing

A model suspected it while testing with separate processes, and it shows with hosts in one test process. It is open.

- **Symptom.** The committer acknowledged a policy and stopped. Its standby took over and changed the sealing. After the recovery the earlier setting was back. It stays if the committer still runs at that change.
- **Cause.** By the code, the first commitment is pending again, and `LoggedNetwork.hasLostSuccessor` prefers a lost one only if that has later customer edits. A change of sealing has none.
- **Attempts.** None. [An earlier fix](bug-earlier-lost-epoch-replaces-later.md) covers changes of the policy.
- **Workaround.** Check the sealing in `status` after a forced recovery, and set it again.
- **Test.** `LostFailoverTest.earlierLostEpochDoesNotUndoAChangeOfSealing`, expected to fail.
