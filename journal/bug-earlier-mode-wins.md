# An earlier `enforce` on another host overrode a later acknowledged `report-only`

Several models found it independently, testing 72a28ff1.

- **Symptom.** After a partition, both hosts enforced, with `replicated: true`. The earlier change was for one router, or came from a clock that was 60 s ahead.
- **Cause.** The mode of all routers deleted only the routers' modes that its host knew. Entries were ordered by the hosts' clocks.
- **Fix.** A router's mode counts only if it is not older than the mode of all routers. A change is dated after all of its network's entries, and after the [generation](bug-old-disk-enforces.md) that each other host has logged. That is a hybrid logical clock in the existing time field, so 0.3.0 merges it in the same order.
  Hosts of 0.4.0 also tell each other their clocks with each exchange, and at least once a minute, and date by the fastest. That orders changes while they reach neither each other nor the log.
- **Cost.** With standbys, a change first waits up to 1 s for a sync. Without the log, a host's own clock still decides if it has not heard the other since its start, or if a clock is stepped during the outage.
- **Test.** `EnforcementMergeTest`, `StaleSettingsTest.laterChangeDuringALogOutageWinsAgainstAClockThatIsAhead` and `SettingsReplicationTest.theLaterChangeWinsAgainstAClockThatIsAhead`.
