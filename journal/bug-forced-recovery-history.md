# `force-recovery` erased the whole history if that was longer than the readable `raft.wal`.

A model found it while testing 72a28ff1. After one flipped bit, the history went from 111 commands to none, `log export` failed, and a host that fell
behind never synced again.

**Cause.** The command appended its replica list at a height that the history already held, and any contradiction cut the history to nothing. If the
chosen replica's history had a gap, the forced block was stored nowhere.

**Fix.** The history holds only committed blocks, so the command continues from it if it is longer than the Raft log or contradicts it. A
contradiction removes only the blocks of the other chain, after one copy that is never overwritten. Blocks that the chosen replica cannot store stay
Raft entries, from which another replica stores them.

**Cost.** None measured. No format changes.

**Test.** `DiskFailureTest.forcedRecoveryContinuesFromAHistoryThatIsLongerThanTheReadableLog` and
`forcedRecoveryFromAReplicaWithoutHistoryKeepsThatOfAnother`.
