# Backups omitted the enforcement settings, so a restored report-only node rejected routes

Several models found it independently, testing 72a28ff1.

- **Symptom.** After `backup` and `restore`, as in the documented move, the mode was `enforce`, with no exemption and the default limit, and `status` had no warning.
- **Cause.** The settings are in `data/settings.json`, which the backup's list of files lacked.
- **Fix.** A backup holds the settings of its networks, also with `--as`. A restore merges them, so later changes on the disk stay. A backup without them marks them as lost, and the node only reports until the operator sets a mode. A backup of one network also carries its `[budget]` limits.
- **Cost.** Backup format 4, which 0.3.0 cannot read. A node that is restored from an older backup needs one `enforcement mode`. A backup of one network still lacks the ledger, and so its former neighbors.
- **Test.** `BackupContentTest`, which compares every file and table and so fails for a new kind of state, and `EnforcementMergeTest`.
