# The cost of a question outside the verifier

## Problem

With relays, `bench mass-reset --rate 1000000` decided 96.6 to 99.1% in time on 32 cores, at 20 µs a question. Nearly all misses are in
the first second, when an update needs about three questions and the event loops are saturated.

## Profile

async-profiler 4.1 in every process, one sample in 2 ms of CPU time, commit `4f22c4e`. The profiler itself cost about a quarter of the
capacity, so only the shares count. They are of all busy CPU time, the load generator included. A share of 1% is about 0.23 µs a question.
The rooflines are estimates, for cores that have their caches to themselves.

| Stage | Share | µs | Roofline, µs | What bounds it |
|---|---|---|---|---|
| Verifier: tables, planning, results | 37% | 8.5 | | Cache misses |
| Checking the proof | 7.0% | 1.6 | 0.7 | 21 SHA-256 blocks in one dependent chain. The compression is 4.4%, and `MessageDigest`'s buffering, padding and reset most of the rest |
| Prover: budget, tokens, entry | 7.9% | 1.8 | 0.3 | 2 to 4 hashes, and about 20 dependent cache misses and 12 lines of the entry. A host of one network has few of the misses |
| Choosing a host, and the table of attempts | 2.1% | 0.5 | 0.1 | One miss in the directory |
| Encryption from host to host | 3.1% | 0.7 | 0.2 | 785 bytes twice at 10 GB/s; most of the time is Conscrypt's set-up for each message, and copies |
| Hosts' TLS, framing and kernel | 10% | 2.3 | 0.5 | The same bytes twice through AES, and 7 copies to and from cold buffers |
| Relays | 8.7% | 2.0 | 0.5 | The same |
| Stream threads, load generator | 4.3%, 7.6% | | | |
| C2, garbage collection, leak tracker | 4.1%, 2.2%, 1.3% | | | C2 took 2 cores in the first 2 s |

No frame held more than 3.5%. AES itself, all six passes, is under 3%, so removing a layer of encryption would gain little. Even the
directory's columns of 160 KB miss the caches, because each loop streams some hundred MB a second through them.

## Options of the JVM

One run each at 1,200,000/s, where the share in time shows the capacity. The two series ran on different machines, and the first lost up to
131 CPU seconds a run to its neighbors.

| Series | Options | In time | µs a question |
|---|---|---|---|
| 1 | Unchanged | 62.3% | 22.9 |
| 1 | Shenandoah | 8.1% | 41.2 |
| 1 | A young generation of 55% | 53.2% | 23.4 |
| 1 | Promotion at the first collection, regions of 1 MiB | 69.4% | 20.4 |
| 1 | JDK 25 | 65.0% | 21.3 |
| 1 | JDK 25, Shenandoah, compact headers | 57.4% | 25.5 |
| 2 | Unchanged | 68.4% | 20.8 |
| 2 | The JVM's own inlining limits | 83.2% | 19.0 |
| 2 | Those, and uncommon traps on | 51.2% | 31.8 |
| 2 | Uncommon traps on | 76.3%, with a worse first second | 19.3 |
| 2 | The parallel collector | 76.0% | 18.6 |
| 2 | Promotion at once, regions of 1 MiB, AVX2, and no bounds checks in Netty | 80.2% | 19.0 |

We kept the inlining limits, on 4 cores or more, and the promotion. The parallel collector stops for seconds in a full collection, and
Netty's bounds checks guard the parsers.

Each host paused for 30 ms in every 400, so that some host was paused 30% of the time. We expected a concurrent collector to cure that,
and were wrong: its barriers cost more than the pauses.

A third series followed the changes below, again with one run each at 1,200,000/s. Its first two runs lost 16 CPU seconds to
neighbors and the others 3 or less, so the rows compare only roughly. "Earlier" is the compilation of [jit-warm-up.md](jit-warm-up.md#the-start-of-one-node).

| Options | In time | Misses in the first second |
|---|---|---|
| Unchanged (`737c274`) | 73.7% | 450,000 |
| Earlier | 76.4% | 355,000 |
| 4 threads for the collector | 87.4% | 323,000 |
| Earlier, JDK 25 | 87.1% | 216,000 |
| A young generation of at least 20% (580 MB) | 95.5% | 213,000 |
| Earlier, JDK 25, ZGC | 71.1% | 303,000 |
| Each host pinned to 8 cores | 92.1% | 263,000 |
| Earlier, huge pages for `malloc` | 93.7% | 275,000 |

We kept the young generation, and capped it at 640 MB to bound the pause in a large heap. A fixed `NewSize` would fill a small heap.

## Changes

| Change | Reason |
|---|---|
| The prover admits a batch of 32 questions, then loads their entries together, then writes them | The entry's 12 lines stalled the copy (1.1%). Loading it before admission would show a neighbor by its timing, also to a querier that is refused |
| A network's hosts and its leaf count share a row of the directory | One miss for each question in place of two |
| The frame decoder discards handled bytes after each read | Its buffer grew for 16 reads, and each growth copied all of it (0.8%) |
| A lab's relays have 3 event loops in place of 2, and a pre-touched heap | Two were 60% busy on average, and a heap of 82 MB caused pauses of up to 38 ms |
| The poll interval is four times the last pass's work, up to 1 ms | A lightly loaded loop waited as long as a busy one, at each of about ten steps |

These and the two JVM options were timed together and not apart: `6010496` against `9bfe208`, alternating, three labs each.

| `bench mass-reset --rate 1000000,10000 --warm-up 2` | Before | After |
|---|---|---|
| 1,000,000/s: in time | 96.0, 97.2, 98.4% | 99.0, 99.4, 99.3% |
| Its 90th percentile, ms | 121, 98, 83 | 58, 44, 52 |
| Its µs a question | 20.9, 20.0, 20.5 | 20.5, 20.6, 20.6 |
| 10,000/s: median, ms | 5.6, 5.8, 5.5 | 2.5, 2.5, 2.6 |
| Its p99.9, ms | 24.7, 25.2, 25.6 | 12.8, 9.6, 11.3 |
| Its CPU seconds, hosts and relays | 25.6, 26.1, 24.5 | 38.6, 38.6, 39.4 |

The time for each question does not show the gain, because a loop that is not saturated spends what it saves on smaller batches. The last
three rows are the poll interval's: half the latency for half as much CPU time again.

## Not built

| Idea | Estimate from the profile |
|---|---|
| A tree of 24-byte nodes, with answers of 554 bytes | 4.5%, for 96 bits of collision resistance and a migration of every commitment |
| The JDK's compression function without `MessageDigest` | 1.7%, through private methods that need `--add-opens` |
| Only headers in TLS between a host and its relay | Under 4%, and a record layer of our own |
| Caching the upper nodes of a prover's tree in the verifier | A verifier asks most provers once |

## After these changes

Five further labs of `6530279` at 1,200,000/s for 3 s: 85.7% and 84.7% in time unchanged, 95.8% and 85.2% with 4 threads for the collector,
and 73.5% with those and huge pages for `malloc`. The machine was 85 to 88% busy in each. The spread between labs is larger than either
option's gain in the third series, so neither was kept.
