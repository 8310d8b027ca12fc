# A backup omitted queued rotations, so a restore revived the replaced credential

A model found it, testing 72a28ff1.

- **Symptom.** After `rotate credential router` on a stopped node, `backup` and `restore`, the old credential got 200 and the restored profile 401.
- **Cause.** The backup held the networks, but not the tables of queued requests and moves.
- **Fix.** It holds both. It reads them before the networks, since a running node deletes a request after saving its effect.
- **Cost.** Backup format 4.
- **Test.** `BackupContentTest.restoresEveryFileAndTable`.
