# The newer backup for a `commitment_lost` move cancelled the move

A model found it, testing 6701a469.

- **Symptom.** The new host ran under the old host's key, and the old host took the network back at its next start.
- **Cause.** `restore --replace` archived the move request with the store, and the key that `move` had drawn.
- **Fix.** An unfinished move keeps its key and its request. The ledger is imported, and the standbys' last changes are fetched again.
- **Cost.** None known.
- **Test.** `BackupContentTest.aNewerBackupContinuesAnUnfinishedMove`.
