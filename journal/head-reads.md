# Head reads, blocks and snapshots through relays

**Problem.** Every host polled a replica for every block. At 40,000 hosts, 100 commits/s cost the replicas 2.8 Gbit/s, and a general start 381 GB. A host that lost only
its path to the log decided nothing after 25 s. The goal was a replica of 4 cores for 100,000 separate hosts. [The reference](../docs/reference/log-protocol.md) has the protocol.

## How the two ends authenticate each other

The replica's side of each candidate, on one core, in memory, after a warm-up (JDK 17, AMD EPYC, four rounds of 2,000). Only the last was built.

| Candidate | Once for a host | After a replica's restart, 100,000 hosts | State at the replica |
|---|---|---|---|
| Today's mutual TLS in a tunnel | 366 to 374 µs | 37 core-seconds, and two more round trips | A TLS engine for each host |
| HPKE session of the hosts' X25519 keys | 223 to 230 µs | 23 core-seconds | Keys for each host. The host's key exists only once its route is in the log, and replicas have none |
| **A key that the replica derives, sent by HPKE between the TLS keys** | 621 to 635 µs | **Nothing** | None |

A read costs 7 to 8.5 µs in batches of four, with the derivation of its key. The sealed request has 73 bytes, and the reply 168.

**Wrong guess:** I rejected the tunnel for the 1.8 ms that a handshake had cost on real sockets. Without sockets, grants and cold code it is a fifth of that, and cheaper than my key.
It would have survived a restart in about 10 s of 4 cores. The derived key still wins there, and lets each read go to a random replica, which spreads the hosts with no rebalancing.
Its price is a general start, in which every replica seals a key for every host (63 core-seconds), no forward secrecy, and the use of a signing key for key agreement.

## Other decisions

| Question | Chosen | Rejected, by argument only |
|---|---|---|
| The host's connection | One of its own to the relay's port, told apart by the TLS server name | Frames on the links. A link needs a directory and a published route first, and lookups would wait behind snapshots on it. The node needed no wiring this way |
| The relay's blocks | They arrive with each batch's reply, and are never decoded | From its mirror, which lags by up to 5 s |
| Who says that a snapshot is needed | The replica, with bounds on the length | The relay, which could then keep a healthy host downloading until it is stale |
| A fork through relays | A majority of sealed replies | One reply: a relay could route only to a replica that leads alone from an old image |
| Snapshots beside lookups | A window of bytes in flight, which halves while lookups wait | A rate, which needs the uplink's speed. The window was checked only in a model of one queue |
| A write's time | The sync after it is direct, polls keep their schedule, and the next one asks for blocks that the host already has | A poll from the host's true height, which shows the direct sync |

## The simulation

`HeadReadSimulationTest` runs the product's reader, proxy and responder in virtual time, with relays that drop, delay, refuse, replay, flip, truncate, fork, forge snapshots and impersonate a replica.
Each result must be a state that the log had during that sync. 150 seeds of its two random scenarios passed.

**It found a real fault at its first run,** by a random bit flip: the state digest does not cover the replica list before its first change, so a relay could forge it in a snapshot.

| Planted fault | Failing tests, of 30 |
|---|---|
| A reply is not bound to its request | 2 |
| No check of the chain | 14 |
| No check of the directory's digest | 2 |
| No check of the replica's fingerprint | 1 |
| One replica declares a fork | 1 |
| The registers' digest always matches | 29 |
| No timeout | 11 |

## What only real load found

Each was a way in which a short delay made thousands of hosts reconnect. The simulation has three hosts, and no queues.

| Run | What happened | Change |
|---|---|---|
| 7,500 hosts a relay, on a busy machine | Handshakes delayed connected hosts past 1.5 s. Those reconnected, until the relays had no descriptors | Handshakes have their own event loop at relays, and relays have their own at replicas. A relay refuses a handshake behind 256 others |
| 15,000 hosts, a replica restarts | It held batches for over 3 s. Hosts blamed their relays: 6,655 direct connections, and the oldest sync was 19 s | The relay gives up on a replica after 2 s, before its hosts give up on it |
| The leader is killed | Hosts tried their second relay, and then the replicas | The first round ends at the usual relay's report of an outage, and direct reads wait out an election |
| A lab cuts all relays off from the log | Acknowledgements waited for seconds behind a pending poll | A requested sync overtakes a poll after 250 ms |
| 100,000 hosts | The start had not ended after 255 s, and the run kept no diagnosis | I suspect, and did not confirm, that replicas ran out of heap: each copied up to 32 MiB of blocks for every relay's first batch. They no longer copy |

## Measurements

`bench log-hosts` with phases of 15 s, on an otherwise idle VM of 32 cores (AMD EPYC), JDK 17, every JVM sized for 4 cores. **One run of each size.** In the first, the CPUs waited 4 s for the hypervisor.
CPU time includes the JIT and the lab's reporting. The commits are register writes, each over a new direct connection. No host was stale or wrong, and no write failed.

| 10,000 hosts, 2 relays | Busiest replica, cores | All replicas, µs/host/s | Relays, µs/host/s | Bytes/host/s from relays | From replicas | Oldest sync, s |
|---|---|---|---|---|---|---|
| General start, all cold: 39 s | 0.97 | 280 | 336 | 70,233 | 183 | 13.6 |
| Idle | 0.15 | 40 | 44 | 43 | 0 | 5.1 |
| 100 commits/s | 0.50 | 135 | 57 | 7,735 | 230 | 5.3 |
| The same, leader killed | 0.54 | 100 | 79 | 9,329 | 262 | 7.6 |
| Its restart | 0.85 | 112 | 49 | 1,255 | 0.1 | 5.1 |

| 100,000 hosts, 10 relays | Busiest replica, cores | All replicas, µs/host/s | Relays, µs/host/s | Bytes/host/s from relays | From replicas | Oldest sync, s |
|---|---|---|---|---|---|---|
| General start, **200 cold**: 79 s | 2.35 | 69 | 96 | 634 | 70 | 21.7 |
| The next 15 s, with the remaining keys | 2.20 | 61 | 86 | 51 | 0 | 7.8 |
| Idle | 0.97 | 28 | 77 | 44 | 0 | 5.1 |
| 100 commits/s offered, 78 done | 0.69 | 20 | 80 | 4,138 | 22 | 16.5 |
| The same, leader killed, 121 done | 0.91 | 17 | 95 | 9,219 | 42 | 19.4 |
| Its restart | 1.42 | 24 | 78 | 884 | 0 | 5.3 |

That run averaged 25 of the 32 cores, and its CPUs waited 12 s. Syncs and writes fell behind in the phases with commits, probably because the simulated hosts lacked CPU time, so those rows understate
the cost of a sync every 5 s. Replicas were not pinned to 4 cores. A relay's cost for each host rose with the federation; about a third of it, in a sample of threads, is the lab's own reporting, which is linear in the directory.
A general start with all 100,000 hosts cold moves 2.4 TB, and was not run.

**Runs that did not finish:** on 16 cores at a load average of over 100, four fifths of 100,000 hosts had started after 230 s, and 100,000 calls to relays had timed out.
On that busy machine a cold start of 10,000 hosts on 2 relays also had 14,000 timeouts.

## Snapshots off the Raft thread

MicroRaft wants a snapshot's bytes at once. It now gets an object that computes them on demand. Another thread writes the new `raft.wal` while the old one takes the flushes, and the
first flush after that appends the entries since the snapshot and renames it.

**Its gain is not measured.** `bench log-load` should show it in the p99 of transactions, which was [394 to 482 ms](group-commit.md).

## Next

[federation-bench.md](federation-bench.md) continues this with complete provers, unbound hosts and routes.

1. A relay could keep the sealed keys, which never change. Hosts' restarts would then cost the replicas none.
2. The independent promise check has no lying relay; the simulation has.
3. Anyone can hold a relay's 4,096 unauthorized log connections for 20 s each, as at a replica. Its hosts then use their other relay.
