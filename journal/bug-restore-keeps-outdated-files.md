# `restore --replace` kept outdated profiles and an outdated ledger

A model found it, testing 72a28ff1.

- **Symptom.** After the documented remedy for `secrets_outdated`, both profiles got 401, and the budget was `ledger_lost` although the backup's ledger was current.
- **Cause.** `--replace` moved only the store and the host key aside, and the restore skipped every file that existed.
- **Fix.** It also replaces the profiles, with this node's addresses and host key. Of two ledgers of one host it keeps that with the later checkpoint.
- **Cost.** None.
- **Test.** `BackupContentTest.replacingAnOldDiskReplacesItsProfilesAndLedger`.
