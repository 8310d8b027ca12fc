# One failed write at a snapshot index dropped an acknowledged commitment on that replica, and forked the log.

A model found it while testing 72a28ff1. After ENOSPC for entry 8,192 and a restart, the replica served another chain head.

**Cause.** MicroRaft continues after an entry that throws. It took the snapshot in the same task, and the state machine stored the previous directory
under the new index.

**Fix.** The state machine's first failure makes every later step fail, and any fatal error makes `raft.wal` reject writes. A replica that 0.3.0 has
damaged agrees with its own history, so no local check can find it. `ForkCheck` compares its chain head with the other voters'. If a majority holds
another block, the replica sets its `raft.wal` aside and exits, and then recovers as from an empty disk.

**Cost.** While blocks arrive, each replica asks each voter for its status and newest blocks every 2 s. Not measured.

**Test.** `DiskFailureTest.stateMachineAppliesAndStoresNothingAfterAFailedWrite` and `replicaWhoseSnapshotLacksAnEntryStopsAndRecoversFromTheOthers`.
