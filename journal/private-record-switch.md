# Switching the hosts to the private record

A model did this work. [private-record.md](private-record.md) has the protocol's decisions, and the [manual](../docs/developer/private-record.md) the result.

**Problem.** The record's state machine existed, and nothing called it. The provers, the mirror and the budget had to follow its views, and the protocol between hosts
had to go. `prover` had 15,962 lines in 0.4.0, and has 7,884 outside `migration`.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who runs the sync | The driver, with a passive mirror: relays need the loop too, so it would exist twice | `LogMirror`, with the driver as its subscriber under one lock. Provers get each sync before verifiers do, so no check on the answer path compares the two, and `AnswerCheck` is gone |
| A fork | Continue from an empty directory, and drop the verifier's answers. The transport, the host's own relay and the verifier all cache by directory index, and the route publisher would take its lost route for a second process with its key | The node restarts itself in its process. Routers reconnect, after an outage in which all their verdicts were stale anyway |
| The verifier, while the tree of another host's epoch is built | **Tried:** withhold the sync for up to 100 ms. In a cold JVM the tree took longer, and the independent promise check saw every watched route turn unknown, which releases proven leaks. Waiting without a limit would make each hub a barrier for its host | Verdicts need only the record's policy and root. Only evidence builds or awaits the tree |
| A live question about an epoch that the host lacks | **Tried:** sync and wait up to 40 ms. See below | Start a sync, and refuse at once if the network has another host. A sync that brings nothing blocks further ones for one interval, so invented epochs at most double a host's syncs |
| The host's key | In the data directory, as before: a lost disk would then need the recovery key | Beside `node.toml`, with the pre-shared key. `key_directory` separates two nodes that share that directory |
| A neighbor that was listed a moment ago | A sync before every change, as 0.4.0 had: one more round trip | Sync and plan again only if the new epoch would lack that neighbor's leaf |
| How long an epoch waits for a relay | 5 s: a relay silently drops the offer of a host that it does not know yet, and the offer is repeated after 4 s | 10 s |
| Pending charges in a report | **Tried:** count them. The report then showed more spent than it listed | Only the record |

## The open cases of the protocol

| Case | Result |
|---|---|
| The log loses a change, its host's disk is old, and that host writes past the lost counter | A write id lists the host's last four runs, about 11 bytes each. The other host now reports a conflict, unless the writer has written in five runs since |
| Every replica loses a ciphertext, and the hosts that have it see no difference | Replicas report the loss to those hosts too. They keep serving, and write the record again |
| A charge is recorded after `guess_limit` became 0 | It keeps the price at which it was admitted |
| A removed host can show one pending charge that is never paid | **Stays.** A removal could pay for it, but each `standby join` and `restore` replaces a writer, and would spend an eighth of the default budget. A crash has the same leak |
| The importer cannot see that the old committer's disk lacks a customer | **Stays.** The old log has no trace of it |

The first three have tests that failed before. Seeds 22,000 to 23,999 of the simulation pass afterwards. The runs' ids shift its random numbers, so the seed that did not converge is no longer the same run.

## The time of a change

`bench changes`, one run each, with every process and the client on 10 cores of a machine whose other cores were busy. Each change has a new TLS connection, and an epoch waits for a relay to store its bundle.
There is no network delay. Cells are the median and the slowest, in ms. No change failed or was lost.

| | 40,000 networks, 2 hosts | 12,000, each on both hosts (load average 170) | Goal |
|---|---|---|---|
| A stub's customer | 24, 154 | 43, 142 | 50 at the median |
| A stub's provider | 32, 138 | 40, 143 | 50 |
| The hub's customer (6,402 and 1,922 neighbors) | 35, 169 | 33, 113 | 500 |
| The hub's peer, 6 changes | 92, 228 | 55, 57 | 500 |
| 100/s of stubs' providers | 78, 288 | 79, 239 | Each within 1,000 |
| 100/s of the hub's customers | 166, 392 | 176, 401 | The same |
| 100/s of stubs beside those | 82, 250 | 107, 298 | The same |

**A hub cannot commit many epochs.** A relay takes 64 MB of one network's bundles ahead of their roots, and then 128 KB/s. By that arithmetic a bundle of 8,192 entries passes about 19 times, and then once in 26 s; further unforced changes
fail after 10 s. An early version of the benchmark forced 100 changes a second of the hub's peers, and all were acknowledged within 1 s, but most of those epochs cannot have had a bundle.

On a host of 10,000 networks, the mirror's thread used more CPU than the trees. Half of that is the list of queries, which each sync builds anew. With standbys, any write of another host also makes the next sync send
the whole list, about 40 bytes a network. A host of one network has neither cost, so both were left.

## Live questions while a host learns an epoch

A standby commits, and a querier that syncs at once asks the first host. The figures are for 50 stubs; the hub's were within 2 ms of them at the median.

| | Median | Slowest | Unanswered |
|---|---|---|---|
| Wait up to 40 ms for the sync and the tree (40,000 networks, busy cores) | 40.3 ms | 47 ms | 0 |
| Refuse at once (12,000 networks) | 2.7 ms | 8 ms | 0 |
| The same question 250 ms later | 1.4 ms | 4 ms | 0 |

The guess had been that a sync and a tree fit 40 ms. They did not even on loopback, and a real log is farther away than the other host. So such a question loses one round trip, or two if it meets both other hosts first.
If the writer has died, it is unanswered until the sync and the tree. Sealed answers are not affected.

## The start of a lab

`lab up` of 12,000 networks on 4 hosts and 10 cores, without a warm-up. Rows that share a run were timed in turn.

| | Wall, s | CPU of a host, s | Of a replica, s |
|---|---|---|---|
| 0.4.0 | 20, 20 | 23 to 24 | 8 to 11 |
| The record | 26, 29 | 29 to 32 | 14 to 23 |
| With a standby: 0.4.0, and the record | 32; 40 | 49; 54 | 8 to 12; 18 to 31 |
| A later run of the record | 33, 32 | 34 to 35 | 21 to 23 |
| With no extra syncs during a backlog of writes, and derived keys reused | 31, 30 | 32 to 33 | 18 to 23 |

So a lab starts about a third slower than in 0.4.0, and is bound by CPU. In a profile with standbys, the threads that plan writes spent 40% on X25519 for peers, 26% on trees and 21% on wrapping the records' keys. A standby's
binding is a second write for each network. Decrypting the host's own writes is a few percent, and was kept as a check of what it has sent.

## Next

- The mirror has one sync in flight, so an acknowledgement can wait for a periodic read through a slow relay, and a write can delay that read. Neither was measured across continents.
- The relays' rate limit could tell the host, which would then fail at once and name the time to wait.
- `federation show` still calls the host in the directory's old committer slot the committer.
- A node on an empty disk denied valid credentials on the stream until its first sync, which a model found in a fault run. It now closes the connection instead. A node on an old disk still denies a newer credential until then.
