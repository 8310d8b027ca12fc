# After a failover and a forced recovery, an earlier lost epoch undoes a change of sealing

A model found it on real processes at 257e2a21. It is open, and release 0.3.0 has it too.

- **Symptom.** The committer acknowledged a policy and stopped. Its standby took over and changed the sealing. After the recovery the earlier setting was back. It stays if the committer still runs at that change.
- **Cause.** By the code, the first commitment is pending again, and `LoggedNetwork.hasLostSuccessor` prefers a lost one only if that has later customer edits. A change of sealing has none.
- **Failed attempt.** [Ordering lost commitments by their fences](bug-failed-change-outranks-sealing-change.md) passed this case on real processes, but lost an acknowledged policy after two forced recoveries.
  [An earlier fix](bug-earlier-lost-epoch-replaces-later.md) covers changes of the policy.
- **Workaround.** Check the sealing in `status` after a forced recovery, and set it again.
- **Test.** `LostFailoverTest.earlierLostEpochDoesNotUndoAChangeOfSealing`, expected to fail.
