# An old disk turned report-only back into enforce, unnoticed

A model found it, testing 72a28ff1.

- **Symptom.** A node without a standby was `ready` in mode `enforce`, with no warning.
- **Cause.** Nothing in the log showed that the enforcement settings had changed.
- **Fix.** The settings have a generation, the second of their latest change, which the host appends as the high half of its ledger sequence number. A file that is behind it marks the settings as lost, and the node only reports until another host sends them or the operator sets a mode. After a `move`, the file must be as new as that of any of the network's hosts.
- **Rejected options.** The security sequence number would make each change need the log and outdate all backups, but report-only is for emergencies. Raising the ledger's own number would make the budget `ledger_lost` with the settings, and the reverse.
- **Cost.** No new log command. A change waits up to 1 s for one append, and the log shows its time. A change that the log has not taken yet is not protected. `settings.json` has version 2.
- **Test.** `SettingsReplicationTest.anOldFileIsLostUntilAnotherHostSendsItsOwn`.
