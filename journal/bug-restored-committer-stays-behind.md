# A current backup of a network with standbys restored to `catching_up`

A model noted it as the cost of [an earlier fix](bug-old-disk-ends-exclusion.md). Release 0.3.0 restores it to `ready`.

- **Cause.** A committer that started 4 or more behind the log's fence took its disk for an old one. An exclusion or two starts after the backup were enough.
- **Why the host cannot decide it.** Take two runs with the same backup and exclusion, of which one changes a customer afterwards. The log is the same in both, and so is the standby.
- **Fix.** `restore` marks the stored set. A committer with that mark asks the other hosts, and trusts the backup [once all have replied](bug-restored-backup-stops-current-host.md) without a later change. An old disk has no mark.
  This is the rule for [an only host's backup](bug-old-disk-drops-customers.md).
- **Cost.** A lost standby needs `standby remove` first. A backup that lacks a change of customers is used if no remaining host has the change.
- **Remains.** A standby's backup from before its exclusion needs the committer, or `policy set`. That committer may be running and cut off, and acknowledge changes without a limit,
  so trusting the backup would give wrong verdicts even if it was current at the restore.
  [The log's history](bug-network-move-waits-after-two-starts.md) does not help: this case has an exclusion, as has every loss of a standby beside a running committer.
- **Tests.** `RestoredCommitterTest`, whose `backupOfAStandby…` is expected to fail, and `CustomerFaultTest`.
