# A backup of one network had no ledger

A model found it by reading 72a28ff1.

- **Symptom.** After `backup --as`, `restore` and `move --as`, the network was `ledger_lost`, and its former neighbors cost a charge, which shows that their links had ended.
- **Cause.** The ledger belongs to a host, and a restore under another host key left it out.
- **Fix.** Such a restore leaves the network's account beside the ledger, with its host's fingerprint and checkpoint. The move adopts it if the log binds the network to that host with no later checkpoint, and its free subjects in any case.
  The new host then continues from the former hosts' number, so that their backups do not pass after its first charge.
- **Cost.** A charge for another network of the former host outdates the account too. Not measured.
- **Test.** `NetworkBackupLedgerTest` and `MovedLedgerTest.anImportedAccountPassesOnlyIfItIsCurrent`.
