# `restore` discarded a backup's later record if the node had started

A model found it while testing 0.6.0. After a forced recovery the lost change stayed lost, without a warning.

**Cause.** It skipped each network that the cache had, without comparing the records.

**Fix.** It caches the backup's record unless the cached one includes it. A cached write that neither the backup nor the log has needs `--replace`, which archives the cache. Under another host key the restore only warns.

**Test.** `RestoreCommandTest.backupReturnsAChangeThatTheLogAndAFilledCacheLack`.
