# A replica that appended 1,076 entries during a snapshot exited at every later start.

A model found it while testing 0.5.0: a follower caught up faster than it wrote its snapshot, and was restarted. All replicas take that snapshot at
the same index, so a power loss could stop all of them for good.

**Cause.** Entries go to the old `raft.wal` while the snapshot is written, and only the next flush replaced that file. The file could thus hold two
snapshot intervals, and MicroRaft's ring buffer only 9,267 entries. A start overwrote the first ones, and failed.

**Fix.** The ring holds two intervals, and at least what the file holds, so a start cannot overflow it. Sizing it by the file alone was rejected:
after a restart no stored entry is known as committed, and a follower with a small ring could never take the new leader's first entry.
An idle replica also replaces the file as soon as its snapshot is written. A stuck replica needs no repair.

**Cost.** A replica that stops during a snapshot replays up to twice as much, as it would have had to before. Halving the interval would keep the old
figure, and double the snapshots. MicroRaft's limit of pending entries rose from 256 to 8,448; `GroupCommitter` keeps at most 4 pending.

A follower that 0.5.0 had left exiting in this way started with the fixed build, on the same files, and followed.

**Test.** `LongLogRestartTest`, and `KILL_ALL_DURING_SNAPSHOT` in `SlowResourcesTest`. All failed before the fix.
