# `restore --replace` beside an outdated `node.toml` dropped the backup's privacy limits

A model found it, testing 6701a469.

- **Symptom.** The node was `ready` without `disclosure_limit`, and sent a sealed bundle to the relays.
- **Cause.** The configuration was restored only if it was missing, and its limits were compared only for a network that joins another host.
- **Fix.** `[budget]` gets the stricter of each limit, and `restore` says so. Replacing the file would undo edited addresses, and limits that are later than the backup.
- **Cost.** None, since [only the changed values are edited](bug-restore-drops-comments.md).
- **Test.** `BackupContentTest.replacingAnOldDiskKeepsTheStricterOfEachLimit`.
