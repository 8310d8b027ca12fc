# After a restart of all replicas, a large replay blocked the new leader until it was replaced.

A model found it while measuring restarts. See [log-replay.md](log-replay.md), which left this case.

**Cause.** Raft commits all stored entries in one task, in which the leader sends no heartbeat.

**Fix.** `PreparedReplay` executes the stored entries before the replica joins Raft, on all replicas at once. A result is used only if Raft commits
the same entry after the same predecessors; otherwise the entries are executed again. With 300 entries of 1,024 commitments and one loaded core for
each replica, the first append succeeded 12.1, 15.6 and 11.2 s after the start with 0.3.0, which replaced one leader. It now takes 10.5, 11.5 and 10.7
s, and no leader was replaced. Those times include the JVMs' start. In one warm JVM the old code lost no leader, and was faster: 2.4 to 5.2 s against
3.8 to 5.3 s.

**Cost.** A replica stays `recovering` during its replay, and decodes its snapshot twice. The Raft thread still stores the blocks and hashes the
directory.

**Test.** `ReplayTest.commitOfPreparedEntriesDoesNotExecuteThemAgain`.
