# Recovery of a log replica

**Problem.** Raft assumes that a disk never goes back in time. `RecoveryTest.plainRaftLosesAcknowledgedEntriesWhenAnOldDiskVotes`
shows what happens otherwise: 110 entries are acknowledged, one of the two holders of the last 100 returns from an old copy and votes,
and the log continues with 10. A replica cannot tell that from a normal restart, so each start must be treated as a rollback.

**Options.** Only the last was built; the others were rejected by the counterexamples given here.

1. *Run Raft at once, and filter votes and acknowledgements in the transport until caught up.* Catching up through Raft needs the
   very acknowledgements that are filtered, and the leader's match index for the replica is ahead of its disk.
2. *Join under a new identity after each restart.* Two membership changes for each restart, and none is possible when a majority
   restarts.
3. *Adopt the newest log of any majority of the others.* Unsafe with five replicas. The leader sends e to R, which acknowledges and
   loses its disk. R recovers from a, b and c, which lack e. Then a acknowledges, and e is committed on the leader and a alone.
4. *Adopt the log of the leader of the highest term in such a majority.* That log holds e. If there is no such majority, wait for
   all replicas and adopt the newest log. Chosen: `RecoveryRule`.

**The hole in option 4, and the vote fence.** The first guess was that learning the highest term from a majority also covers
forgotten votes. With five replicas it does not. R votes for c in term T+1 and loses its disk. It recovers from a, b and d, which
are still in T. Later a gets c's delayed request, and R votes again in T+1, for d with b: two leaders. Abstaining for one more term
does not help, since a candidate's term can be arbitrarily far ahead. Vectors of restart counters would, but a counter does not
survive a lost disk either. `VoteFence` instead has each probed replica change a random token, which a vote request must carry as
of the start of its election. So a no longer votes in an election that R's previous life could have seen. The cost is one more
election timeout in the rare case. Votes are not stored at all: a replica abstains in the term that it recovers into.

**Why it is safe**, given that fewer than half of the disks are rolled back at a time. Raft needs three things of a replica.
(1) It holds each entry that its acknowledgement commits: the adopted log is the current leader's, or the newest of all.
(2) It does not help a deposed leader: any newer leader's voters intersect the probed majority, so it learns that term.
(3) It counts once in each term: an election that it voted in is either reported by a probe or fenced.
[log-restart.md](log-restart.md) checks this argument on small schedules, and corrects (1) for five replicas.

**The price.** With three replicas, one down and another restarting, the log waits although two disks are fine. The restarted one
cannot know that. Five replicas avoid this. Since [log-restart.md](log-restart.md), only a reboot has this price.

**Checks.** `RecoveryTest` has one test for each case, `VoteFenceTest` the fence alone (not the whole five-replica schedule), and
`RandomFaultsTest` runs cut links, restarts of any number of replicas and old or empty disks on a minority, under a writer and one
reader for each replica. With `-Dhopproof.rounds=40` and seeds 100, 200 and 300 (240 rounds over 3 and 5 replicas) no read missed an
acknowledged entry. With a planted rule that trusts any readable disk, the default schedule failed for 3 replicas (one replica never
served again) and passed for 5, so six rounds are a smoke test; the directed tests carry the safety claim. The first of those was
itself wrong once: a cut-off leader may keep an unacknowledged entry, so it now waits for that replica to step down.

**Found by review, not by a test.** A replica that was cut off during a replacement refused the new replica's key, and so never
accepted it as leader. It now asks the replicas that it knows for their voters while it has no leader.

**Review of that test's correction**, by a second model that wrote neither the test nor the log. The change (e5ff73b) adds one wait to
the set-up and touches no assertion, count or timeout. Without it, a replica 2 that still led could store entry 11, and plain Raft
would then continue with 11 entries instead of 10: the same loss, reported as a test failure. A replica that is cut off from both others
cannot lead again, so the wait removes the race. Both tests still demand exactly 10 and exactly 110, with the last 100 only on replicas
0 and 1, so they are as strict as before. They no longer meet a deposed leader with an unacknowledged entry, which they did only by
chance; `bench faults` partitions leaders while commits run.

**The history could be lost with one disk.** `RandomFaultsTest` failed once in CI: no replica ever completed its history. A follower
accepted a snapshot at once and fetched the skipped blocks up to 200 ms later. Until then it also dropped new blocks, and its next
snapshot removed their entries. So a block could be on the leader's disk alone. The directory was never at risk, but the audit needs
every block. Release 0.1.0 has the same fault.

The failure did not recur in 314 local schedules. Counting showed a replica with such a gap at 18 of 540 fault injections. With the
repair interval raised to 2 s, 2 of 7 schedules ended with all three histories stuck at the same height, which is the failure.

Fetching sooner would only narrow the window. Now a replica stores the blocks before it accepts a snapshot, from Raft or in a recovery
(`HistoryFetcher`). The same counts are then 0 of 540 and 0 of 10. Blocks that the sender lacks too are not required, or a damaged history
would stop the log. The fetch blocks the follower's Raft thread: a queued snapshot would be voided by the announcement of a newer one.
`HistoryDurabilityTest` fails without the fix, and `RandomFaultsTest` is unchanged.
