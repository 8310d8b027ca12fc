# A forced recovery from `history.log` dropped every block after a damaged one.

A model found it while testing the fix in [bug-forced-recovery-history.md](bug-forced-recovery-history.md), which caused it; no release has it. With one
flipped bit in `raft.wal` and one in block 2 of 6, the command succeeded and rolled all replicas back to block 1.

**Cause.** The replay stopped at the damaged block, and the command took that for the end of the history.

**Fix.** No state can be computed past a missing block, so the command refuses the disk and stores no block. The manual says how to repair the file from
another replica's, and the message gives the length at which to truncate it if none has the block.

**Cost.** One manual step in that case.

**Test.** `DiskFailureTest.forcedRecoveryRefusesToDropTheBlocksAfterADamagedOne` and `forcedRecoveryContinuesBeforeADamagedBlockOnceTheHistoryIsTruncated`.
