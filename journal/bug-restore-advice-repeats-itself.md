# The advice of `restore` for a backup's lost changes led nowhere

A model found it while testing 0.6.0. A forced recovery had lost a `move` and a later change. `restore` advised another restore to an empty directory, which printed the same advice and listed one more host.

**Cause.** That restore also draws a new host key, which cannot read the backup's record.

**Fix.** `restore` writes the backup's policy to `data/backup-policy-ASN.toml`, and names the file. The record's other changes must be repeated.

**Test.** `RestoreCommandTest.savesThePolicyOfABackupWhoseKeyTheLogHasLost`.
