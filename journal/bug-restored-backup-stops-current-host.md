# A restored host trusted an outdated backup in a partition, and stopped the host that had the later change

A model found it, testing [the restore mark](bug-restored-committer-stays-behind.md).

- **Symptom.** A standby's backup was restored after that host had become the committer. It gave verdicts from replaced customers, and excluded the running host.
- **Cause.** The mark applied by the host's role at the start, not at the backup, and an unreachable host counted as one without a later change.
  A backup without an exclusion since needed no mark to do the same.
- **Fix.** The stored set records the host's role. A committer on any restored set is out of sync until a host in sync has replied, or all have. If the fence shows an exclusion since, only a committer's backup counts.
- **Rejected.** Serving from the backup without excluding the other host still gives wrong verdicts. The restored host cannot tell a lost standby from one that is cut off.
- **Cost.** A restored committer whose standby is lost is `catching_up` until `standby remove`, or `policy set` with all three lists. One byte in a stored network.
- **Remains.** A backup of version 0.3.0 has no set, and [records no role](bug-backup-before-upgrade-not-marked-restored.md).
- **Tests.** `RestoredCommitterTest.outdatedBackup…` and `backupOfAStandbyIsNotTrusted…`, `RestoreReplaceTest.marksTheInSyncSet…`, `CustomerFaultTest`.
