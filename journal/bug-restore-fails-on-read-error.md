# `restore --replace` failed if reads of `node.db` failed, as on a bad sector.

A model found it, testing ff77d149, by injecting EIO. No release has it.

**Cause.** Only a store with corrupt content counted as unreadable, and the snapshot that makes a restore atomic had to copy the file.

**Fix.** With `--replace`, a store or journal that opens but cannot be read counts as corrupt. The snapshot, and a rollback, keep such a file as a hard link.
A file that does not open, as without permission, still fails the restore. The cost is one more read of the store.

**Test.** `RestoreReplaceTest.archivesAStoreWhoseReadsFail`.
