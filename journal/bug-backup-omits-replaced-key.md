# A backup of an unfinished `move` lacked the key with which the node fetches its standbys' last changes

A model found it by reading ff77d149, and another reproduced it in a test. No release has that key.

- **Effect.** By the code, the restored node stopped the standbys without their changes of customers and enforcement settings.
- **Cause.** `backup` saved the move request, but not `data/replaced-host.pem`.
- **Fix.** The backup holds that file, and a restore writes it within its transaction.
- **Cost.** Restored after the move has ended, such a backup is `catching_up` until a former standby replies or the policy is set. Its files and the log are the same whether or not that standby had a later change of customers.
  That change can precede the backup, since the standby goes on while the host is stopped, so the operator cannot vouch for the backup as for that of an only host.
  `MoveDataLossTest.backupOfAnUnfinishedMoveWaitsForTheChangesThatTheMoveFetched` is the run in which trusting it would lose a change.
- **Test.** `BackupContentTest.aBackupOfAnUnfinishedMoveHasTheKeyThatTheStandbysAccept`.
