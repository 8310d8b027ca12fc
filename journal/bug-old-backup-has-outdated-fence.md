# A lagging standby's backup of 0.3.0 counted as the committer's, if that host had been down during a takeover

A model found it on real processes at bdce6f3a.

- **Symptom.** After `restore` and `standby remove` the host was `ready`, without a customer that was acknowledged before the backup.
- **Cause.** An [earlier fix](bug-backup-before-upgrade-not-marked-restored.md) derived the role from the parity of the backup's fence. That fence is only a lower bound: 0.3.0 adopts a takeover's secrets without it.
- **Fix.** If the fence has risen by as much as an exclusion, the backup counts as the committer's only once the log's history shows no change of the committer since its fence. That holds for three hosts too.
- **Cost.** Such a restore replays the log once; not measured. It needs a host that is in sync or `policy set` if a takeover has followed the backup's last change, if every replica lacks a block, or if the node restarts during the replay.
- **Test.** `RestoredCommitterTest.laggingBackupFromBeforeTheUpgrade…`.
