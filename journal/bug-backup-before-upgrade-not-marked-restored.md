# A committer's backup of 0.3.0 stayed `catching_up` after `standby remove`, or let earlier customers replace a later policy

A model found both by testing the [check for a disk from before the upgrade](bug-disk-before-upgrade-ignores-exclusions.md) and the [order across a forced recovery](bug-lost-fence-outranks-later-customers.md). No release has either.

- **Symptom.** After an exclusion, the restored committer waited for a host that no longer existed. Without one, it counted as in sync, so its next `policy set` omitted the replica revision and lost to earlier customers that had it.
- **Cause.** Such a backup has an empty in-sync set, which `restore` did not mark.
- **Fix.** `restore` marks an empty set if the backup lists a standby. The committer fills it with the listed hosts, and treats it as its own backup of 0.4.0.
- **Cost.** That committer is `catching_up` until the other hosts reply or are removed, also without an exclusion. After a takeover and an exclusion, it needs `policy set`.
- **Regression**, found by a model on real processes at 863cd0c4. The backup does not record its host's role, so a lagging standby's counted as the committer's once that host had taken over, and dropped a customer.
  The role now [follows from the log's history](bug-old-backup-has-outdated-fence.md).
- **Tests.** `RestoredCommitterTest.backupFromBeforeTheUpgrade…`, `laggingBackupFromBeforeTheUpgrade…` and `policyAfterARestoreFromBeforeTheUpgrade…`.
