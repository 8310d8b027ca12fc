# Restart of a log replica with a current disk

**Problem.** After every start a replica had to assume an old disk ([log-recovery.md](log-recovery.md)). With one of three
replicas down, a restart of a second stopped the log, and 25 s later every verdict in the federation. So did a restart of all five
with one left down.

**Options.** All keep something outside the data directory that lasts as long as the boot.

1. *A counter of writes, also stored in `raft.wal`.* It changes the file's format, and two copies that have diverged can reach the
   same count: restore a copy at 5, run to 10, restore the first disk at 10.
2. *A digest of the file, chained over its records.* No format change, and equal digests mean equal Raft state. Chosen: `DiskMarker`.
3. *A flag written at a clean stop.* It does not cover SIGKILL or an out-of-memory exit, which are the restarts that nobody plans.

A kill between the fsync and the marker's update would leave the disk one write ahead. So the marker names both outcomes before the
write and only the new one after it, and nothing is acknowledged in between. That is two unsynced writes of about 100 bytes to tmpfs
for each fsync; their cost was not measured. During a recovery the first outcome is left out, or an interrupted recovery would vouch
for the old disk.

**The location is not a setting.** A marker on the disk that gets restored is restored with it, and then vouches for the old copy.
The first plan took `$RUNTIME_DIRECTORY` under systemd and `/dev/shm` otherwise. Then a stop, a backup, a run from a shell and a
restore leave the service's marker matching an old disk. Every start now prefers the unit's directory if it exists.

**A consequence found by reading.** A forced recovery relied on every other replica waiting at its start. One with a current disk no
longer waits, and if its snapshot is ahead of the forced log, Raft cannot replace it. It now recognizes the forced term, deletes its
marker and exits; its next start takes the old path.

**The search.** `RecoveryModel` visits every schedule of an abstract Raft group, and calls the real `RecoveryRule` at each recovery.
It checks that a term has one leader, that an acknowledged entry stays on a majority and is never contradicted,
 and that no deposed leader can confirm a read.

**It found a fault in the released rule.** The first bounds (3 replicas with up to 3 restarts, 5 with one) showed nothing. With 5
replicas and 2 restarts, a schedule lost an acknowledged entry after 295,468,799 states:

1. R acknowledges e to the leader and comes back with an old disk. It probes a, b and c, which lack e.
2. a acknowledges e, so e is committed on the leader, a and R's forgotten copy. The leader then comes back with an old disk too.
3. R probes the leader. All have answered and no answer has e, so R adopts a log without it and is a voter again.
4. R, b and c elect a leader that lacks e.

Only two of five disks were rolled back, which the rule was meant to survive. The wrong guess was that "all replicas answered"
describes one moment. Now all must answer a second time, each from the same start of its process. So there is a moment between the
rounds at which all of those processes ran, and each second answer is from after it. The majority invariant was added with this fix:
it shows the same fault with no election, in under a second.

| Replicas | Highest term | Elections | Restarts | States | Violations |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 2 | 1,003,127 | 0; runs as a test |
| 5 | 2 | 2 | 1 | 6,601,026 | 0; runs as a test |
| 5 | 1 | 0 | 2 | 235,194 | 0; runs as a test |
| 3 | 3 | 2 | 3 | 156,820,136 | 0 |

Within the bounds of the first three rows it finds each of eight planted faults: trusting any readable disk, a leader without its
majority, a majority without its leader, a marker that ignores terms, one that ignores entries, voting in the stored term, no vote
fence, and no second round. The bounds that found the fault (5 replicas, term 2, 1 election, 2 restarts) have not been searched to the
end with the fix. That the two rounds must come from one start is argued only: a minute of search found no schedule that needs it.

It leaves out changes of membership, snapshots, forced recovery, more than one entry in a term, messages of a sender that has since
restarted, and old disks that hold a truncated branch. States are compared by a 64-bit hash. The marker and the fence are modelled,
not run; `RaftFileTest`, `VoteFenceTest` and `RecoveryTest` run them.
