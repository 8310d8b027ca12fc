# `restore --replace` failed if reads of the ledger failed

A model found it in a test of a49c5a72. No release has it.

- **Cause.** The command read the old ledger's checkpoint, to keep the later of the two ledgers.
- **Fix.** An unreadable ledger goes to the archive, like a corrupt one. The log then shows whether the backup's is current. There is no cost.
- **Test.** `RestoreReplaceTest.replacesALedgerWhoseReadsFail`.
