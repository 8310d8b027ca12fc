# `force-recovery` blamed an intact `history.log` for a damaged `history.index`

A model found it while testing the fixes of 0.4.0 on real processes. With a damaged `raft.wal` too, the command refused and offered a truncation, which lost 5 of 5 listings.

**Cause.** `HistoryFile.findBlock` trusted the index, and nothing rebuilt a damaged entry.

**Fix.** If an entry does not lead to its block, the index is rebuilt from the last block that it does lead to. A block counts as damaged only if its record is unreadable.

**Cost.** None while the index is intact.

**Test.** `DiskFailureTest.forcedRecoveryKeepsTheBlocksWhoseIndexEntriesAreDamaged`.
