# After a restore, `backup` drew a new passphrase without saying so

A model found it, testing 72a28ff1.

- **Symptom.** The passphrase that the operator had stored did not open the next backup, whose own passphrase was lost with the disk.
- **Cause.** `restore` did not write `backup.passphrase`, and `backup` printed the same reminder whether or not it drew one.
- **Fix.** `restore` saves the passphrase that opened the backup, unless the node has one. `backup` says when it draws one, as on a standby.
- **Cost.** A passphrase from `--passphrase-file` is now on the restored node's disk, with mode 0600.
- **Test.** `BackupContentTest`.
