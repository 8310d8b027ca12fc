# The Raft library: MicroRaft, not Ratis

**Problem.** The log needs Raft from a library, with two unusual demands. A restarted replica must get its log from the others
before it takes part (see `log-recovery.md`). And every socket must go through `net.Transport` with pinned TLS, so that the lab can
cut it.

**Options.**

| | Ratis 3.3.1 | MicroRaft 0.9 |
|---|---|---|
| Storage | Its own segment and snapshot files | An interface; we write the store |
| Start from a state that we supply | By writing its files | `setRestoredState` with plain objects |
| Transport | gRPC or Netty, or a new `RpcType` | One `send` method and plain message objects |
| Size | Several modules and shaded dependencies | About 17,000 lines with comments; SLF4J only |

Ratis was not built or measured here, and its column is from general knowledge of it. MicroRaft was chosen because recovery can then run entirely before a Raft node exists, which
makes "does not vote or acknowledge" true by construction, and because its message handlers are short enough to read in full.

**What it cost.** A write-ahead log (`RaftFile`) and a codec (`RaftCodec`), about 450 lines. Failover takes 1.5 to 1.8 s
(`bench log`), by choice: the heartbeat timeout is 1.5 s so that a loaded machine keeps its leader, and verdicts do not notice.

**Found by reading its source, and handled.**

- Heartbeat settings are whole seconds. `RaftThread` runs its clock and timers 4 times faster.
- Its election jitter is at most 100 ms, 25 ms after scaling. `RaftThread` adds up to half of each delay.
- An exception from the state machine becomes the entry's result, and the next entry is applied. That would let one replica diverge
  after an `OutOfMemoryError`, so any exception stops the replica.
- The leader never lowers a follower's match index, so a follower that returns with less than it acknowledged would never be
  repaired. Recovery copies the leader's log first, so this case does not arise.
- A received snapshot is stored before the conflicting entries are truncated. `RaftFile` drops them in the same atomic write.
- Restoring a snapshot in which the local role differs from that in the initial member list calls the store before it is assigned.
  `RaftImage` passes the snapshot's voters as the initial list.
- A candidate repeats its election without a new pre-vote, so a replica that is cut off while a candidate returns with a high term
  and forces one election. Left as it is.
