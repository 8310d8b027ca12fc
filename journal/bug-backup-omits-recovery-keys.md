# A shared host's backup omitted `recovery-ASN.key`

A model found it while testing 0.6.0. It still reported that it included the recovery key.

**Cause.** Only `recovery.key` was read, and a key of any one network counted.

**Fix.** `backup` and `restore` read all keys beside the configuration. `backup` names the networks for which it has none.

**Cost.** A backup with several keys has the new field `further_recovery_keys`, which 0.5.0 does not know. Other backups keep their format.

**Test.** `SharedHostTest.backupHoldsEachRecoveryKeyOnTheMachineAndNamesTheMissingOnes`.
