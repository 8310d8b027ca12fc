# A damaged cache blocked the restore of a removed host

A model found it while testing [the fix that keeps removed keys out](bug-restore-relists-removed-host.md). With a damaged `data/records.db`, `restore` failed, also with `--replace`.

**Cause.** `HostRestore.hasLaterRecord` read the cache to decide whether the host may keep its key, and passed on the failure.

**Fix.** A damaged cache has no later record, so the host gets a new key. A failure of the disk or of permissions still ends the command.

**Test.** `RemovedHostRestoreTest.damagedCacheDoesNotBlockTheRestoreOfARemovedHost`.
