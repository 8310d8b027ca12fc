# A backup of an unfinished `move` lacked the key with which the node fetches its standbys' last changes

A model found it by reading ff77d149, and another reproduced it in a test. No release has that key.

- **Effect.** By the code, the restored node stopped the standbys without their changes of customers and enforcement settings.
- **Cause.** `backup` saved the move request, but not `data/replaced-host.pem`.
- **Fix.** The backup holds that file, and a restore writes it within its transaction. There is no cost.
- **Test.** `BackupContentTest.aBackupOfAnUnfinishedMoveHasTheKeyThatTheStandbysAccept`.
