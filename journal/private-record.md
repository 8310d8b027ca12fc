# The host's side of the private record

A model designed and wrote this code, and its simulation. [private-record-switch.md](private-record-switch.md) records how the nodes came to use it,
and which of the limits below were closed then.

## Problem

The protocol between a network's hosts did not converge: `prover` doubled in a release that only fixed bugs, and 14 of the first 15 known
issues were ways to lose or revive a change. One state had five orders, disks held uncommitted changes, and copies merged field by field.
Now the state is one encrypted record in a compare-and-swap register at the log, and hosts are caches. `prover.state`'s package comment has
the invariants.

## Decisions

Each row departs from the first design, or settles what it left open.

| Question | Rejected | Chosen |
|---|---|---|
| A write times out, and the next has more changes | Compare the log with the last write's id. A late copy of the first write then commits, the host takes its changes for lost, and applies them twice | Keep every write on one base, and acknowledge the one that the log shows |
| A change is refused, as for its expected version | Refuse from the cache, which can be 25 s old | A refusal is a read: it needs a sync that began after it, or the commit of its batch |
| The write id of a command, or of a host that removes itself | The writer's counter. Neither caches the record, so after a rollback two writes pass the lost one's counter, and the other hosts drop it silently. The simulation found this | A random name for that write, at 22 bytes for good |
| A host's encryption key | A second key file | It derives from the TLS key |
| Limits in `node.toml` | Each host applies its own. Two hosts with different `disclosure_limit` would commit epochs against each other for ever, and reserve for different limits | Each host writes its configured limits into the record, and the strictest apply |
| Pending charges of a host | `limit / (8 × hosts)`. With a limit of 16, a host that has not seen its first standby has 2 pending where that reserves 1 | `limit / 24`, whatever the number of hosts |
| Old backups as recovery keys | A register that also accepts the network's signing key: a second way in, at the replicas | An ordinary recovery writer that derives from the network's keys. It is left out if the network ever had another host, and ends with the first removal |
| Standbys at the import | Enroll through that key, which is often left out | The record lists them under a key that derives from the pre-shared key. Replicas serve only their TLS keys |
| The cache | A file for each network: two fsyncs each, and a lab host has 20,000 | One SQLite file, with one transaction for each sync and the previous ciphertext in a column |
| The cache's disk fails | Stop serving | Serve, acknowledge and report. The record is on a majority, and the host is like one on an old disk |
| 20 policies | Whole lists: 20 times a hub's 30 to 40 KB | Symmetric differences, at most 256 KiB. Three hosts, a recovery key and 20 small versions fit 2 KiB |
| A record past 1 MiB | Raise the limit for imports | Deflate above 512 KiB. 10,000 exemptions with long but similar comments fit; 5,000 with 250 random bytes each are refused |
| Where trees are built | On the driver's thread, or in rounds. In 0.4.0 a round was a barrier over all of a host's networks, and took one change of each | A draft has only immutable inputs and runs on an executor. All queued changes of a network share it |
| A provider without a leaf | Suspend the claim from the last sync's directory, which may precede the listing | Sync first, since a suspension lasts |
| An outdated ledger at the import | Refuse the import | Its share counts as spent. Outdated secrets refuse it, and an unknown root waits for `policy set` |

## The simulation

`StateSimulationTest` runs up to seven hosts and any number of recovery commands against the replicas' state machine, with real encryption and
signatures, and a hash in the place of the tree. A seed has 120 steps of commands, questions, crashes, old disks, partitions, clock steps and
revocations, over a network that drops, delays and repeats. Half of the seeds also roll the log back, recover it from its public history, or lose
a ciphertext. Then the faults end, and the hosts must converge, take concurrent changes, and stop writing. Each command appends its id to
a trace inside the record, which a sequential model replays. It does not run Raft, the client or the driver; `StateDriverTest` does.

A seed takes about 0.07 s of one core. The last code ran seeds 20,000 to 29,999: no invariant broke, and one seed does not converge, which the limits below
explain. Earlier versions had 18,000 runs, with 383,000 commits in the largest run.

To show that it can fail, each of these faults was planted by editing one statement. The build runs the same 100 seeds.

| Fault | Failing seeds of 100 | Mostly by |
|---|---|---|
| A scalar version | 9 | 4: a cache drops an acknowledged change |
| No nonce | 20 | 1: an acknowledged change never committed |
| A write that is not cached counts under the writer's name | 1 | 4 |
| The cache adopts every record | 39 | 4 |
| A host restores its record over a conflict | 15 | The hosts never stop writing |
| A resolution keeps its own write ids | 14 | No convergence |
| A resolution drops the other record's keys | 0, also of 1,000: keeping the other record still converges | Only `StateSynchronizerTest` |
| Only the last write on a base is remembered | 7 | 1: a change applies twice |
| A timeout counts as a definite failure | 12 | 1 |
| A refusal rests on the cache | 2 | 1 |
| A draft is sent after its change timed out | 0, and 4 of 1,000 | 1; also `StateSynchronizerTest` |
| A host serves without the directory's root | 60 | 2 |
| A new token key commits no epoch | 47 | 2 |
| A host commits over a lost commitment | 3 | 2 |
| The lease starts at the response | 7 | 3 |
| No reserve | 23 | 5: the limit is exceeded |
| No limit on pending charges | 14 | 5 |
| All hosts pay a limit below their number | 8 | 5 |
| An answer does not wait for its record | 100 | 5 |
| A charge times out | 11 | 5 |
| A change of customers commits an epoch | 66 | 6 |
| A periodic epoch stays due after the clock is stepped back | 2 | 6 |
| A record shrinks | 19 | Its size class |
| A removed host stays in the register's writers | 40 | 7 |

In the first version three faults passed all 100 seeds. A late copy almost never arrived between a host's next plan and its request, so the simulation now
delivers one exactly then. No record's content ever shrank, and nothing judged a write over a lost commitment.

It found four faults in the code: the write id above; the periodic epoch that stayed due; a restored record in a smaller size class than the one that it
replaced; and, in 3 of 12,000 seeds, a host that reported lost keys for good where it had a conflict. The other reports were faults of the checker: a delayed
private write after a revocation leaves the root empty; a crashed host's delayed write can record its one unpaid charge past the limit; a write can undo
its own earlier commands; a resolution may commit an epoch; and a command's cause lies in the directory that it was planned with.

## Time to acknowledge a change

`benchmarks/run RecordChange`: three replicas and the host in one JVM on 10 cores, with one disk, 80,000 listed ASNs, four writers and 70 ms between changes. It builds
the tree of format 2, but **seals no bundle and has no network delay**. One run of about 100 changes each, on a quiet machine:

| Change | Median | Slowest | Goal | Median beside other builds (load 35 to 60) |
|---|---|---|---|---|
| A stub's customer | 12 ms | 21 ms | 50 ms | 43 ms |
| A stub's provider | 20 ms | 44 ms | 50 ms | 72 ms |
| A customer of a hub with 10,000 | 20 ms | 29 ms | 500 ms | 72 ms |
| That hub's provider | 30 ms | 86 ms | 500 ms | 111 ms |

The last column precedes the two changes below. A throwaway harness gave these medians for a stub's customer, with old and new alternating:

| ms | Plan | Write at the log | Sync | Save | All |
|---|---|---|---|---|---|
| First version | 2.7, 2.3 | 5.6, 4.6 | 4.2, 3.5 | 3.5, 3.1 | 16.9, 14.8 |
| The sync asks for the accepted write's hash; the cache has a write-ahead log | 2.9, 2.0 | 6.0, 3.1 | 2.5, 1.1 | 3.0, 1.9 | 15.3, 8.7 |

The first change saves one round trip of the sync, and the second two fsyncs. Under load, two such pairs showed no gain in the total that exceeded the noise.
In that harness a provider's change took 31 to 41 ms, of which the plan with its tree was 21 to 29; why the tree is faster under JMH was not examined.
A host of 20,000 networks took 20 ms for a customer and 50 ms for a provider at load 70 to 120, and created its records in 25 s.

A change takes two round trips to the log, so across an ocean it cannot meet 50 ms. A private change could be acknowledged from the write's outcome
alone, but a sync in flight would then look like a rollback.

## Limits

- A host's counter orders only its own writes. If the log loses a host's change **and** that host's disk is old or empty, and it writes more often
  than it had before another host syncs, that other host drops its copy of the change without a conflict. A new name at each start would
  close this, but names are never pruned.
- If every replica loses a ciphertext, the hosts that have it see no difference, and so do not write it again. A host without a cache then waits for the next
  change or periodic epoch (seed 22,871). The fix is in the log: report the loss also to a reader that knows the hash.
- A removed host, like a crashed one, can show one pending charge that is never paid.
- A charge that is recorded after `guess_limit` became 0 empties the bucket.
- The importer cannot tell that the committer's own disk lacks a change of customers, since the old log does not record those. A standby warns if its
  customers differ.
