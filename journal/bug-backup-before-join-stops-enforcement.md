# A backup from between `standby add` and the join restores without enforcement, although no host ran 0.3.0

A model found it on real processes at f51ce13c. It is open, and a cost of [a fix](bug-restore-drops-mode-of-old-standby.md).

- **Symptom.** `standby add` advises a backup. If the standby has joined since, `move --as`, or `restore` and `standby remove`, leaves a node that only reports, and `status` warns.
- **Cause.** The backup's host never heard the standby, and the log binds both.
- **Attempts.** None. The backup cannot show which version joined, so trusting it would lose the mode of a standby of 0.3.0 unnoticed.
- **Workaround.** Back up again after the join, or run `enforcement mode` after the restore.
- **Test.** `MoveFileTest.backupFromBeforeTheJoinOfAnUpgradedStandbyKeepsItsSettings`, expected to fail.
