# The highest rate of 0.5.0

**On 32 cores, 0.5.0 decides 99.9% of 2,500,000 updates/s in time, and 0.4.0 of 1,600,000/s. That is 1.56 times, and misses both the goal of three times and the minimum of twice.**
A question costs half of what it did. No verdict was wrong in any run.

## Against 0.4.0

`./hopproof bench mass-reset --networks 40000 --duration 3 --seed 94127 --rate RATES`, on a VM of 32 EPYC cores with JDK 17 that ran nothing else, but shared its host. Commits 3ab47e1d and 18e9ec5d alternated, once
to warm the VM and then three times. Each run was one lab of 4 hosts and 2 relays, which ran its build's rates in rising order, with link tokens and new cold verifiers for each. So the higher rates met hosts that had had traffic.
The relays held all bundles. An update needed 1.2 questions, and 1.6 at 300,000/s.

The virtual cores waited 63, 22 and 17 s for real ones in the runs of 0.4.0, and 14, 34 and 33 s in those of 0.5.0, of about 90 s × 32. No phase lost over 3% of its CPU time. Each cell has runs 1, 2 and 3.

| Build | Updates/s | In time, % | p99.9, ms | µs a question: all processes | Hosts | Relays | Hosts' pauses, ms in all |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 300,000 | 100, 100, 100 | 73, 99, 71 | 24.9, 25.9, 23.6 | 19.7, 20.4, 18.7 | 4.7, 4.9, 4.5 | 0, 0, 0 |
| | 1,200,000 | 100, 100, 100 | 115, 77, 137 | 15.1, 15.1, 15.0 | 12.7, 12.7, 12.5 | 2.2, 2.2, 2.3 | 169, 71, 91 |
| | 1,300,000 | 99.974, 100, 100 | 164, 151, 78 | 14.3, 14.2, 14.0 | 12.0, 12.0, 11.7 | 2.1, 2.1, 2.2 | 102, 93, 68 |
| | 1,450,000 | 100, 99.547, 100 | 125, 188, 105 | 13.5, 13.7, 13.4 | 11.4, 11.5, 11.2 | 2.0, 2.0, 2.1 | 181, 117, 78 |
| | **1,600,000** | 99.971, 100, 100 | 166, 131, 143 | 13.2, 13.1, 13.2 | 11.2, 11.2, 11.1 | 1.8, 1.9, 2.0 | 338, 148, 193 |
| | 1,750,000 | 99.517, 96.653, 99.213 | 193, 202, 191 | 12.8, 13.1, 13.0 | 10.9, 11.3, 11.1 | 1.8, 1.8, 1.8 | 257, 221, 239 |
| 0.5.0 | 300,000 | 100, 100, 100 | 12, 15, 12 | 23.4, 20.9, 20.6 | 19.2, 16.7, 16.5 | 3.7, 3.8, 3.7 | 0, 0, 0 |
| | 2,300,000 | 100, 100, 98.308 | 87, 118, 205 | 7.2, 7.4, 7.6 | 6.1, 6.3, 6.4 | 1.0, 1.0, 1.1 | 234, 238, 310 |
| | **2,500,000** | 100, 100, 100 | 84, 144, 135 | 6.3, 7.0, 6.9 | 5.3, 6.0, 5.9 | 0.9, 1.0, 1.0 | 272, 374, 341 |
| | 2,700,000 | 99.461, 99.754, 99.470 | 174, 158, 175 | 6.7, 7.0, 6.9 | 5.7, 6.0, 5.8 | 1.0, 1.0, 1.0 | 343, 546, 377 |
| | 2,900,000 | 99.590, 95.384, 98.278 | 187, 281, 189 | 6.9, 7.0, 6.9 | 5.9, 5.9, 5.9 | 0.9, 1.0, 0.9 | 392, 517, 380 |
| | 3,200,000 | 81.133, 86.718, 85.627 | 218, 233, 238 | 7.5, 7.3, 7.3 | 6.4, 6.3, 6.3 | 1.0, 0.9, 1.0 | 359, 539, 522 |

- **Each build missed one lower rate in one run.** If every lower rate must pass too, 0.4.0 has 1,300,000/s, and 0.5.0 only 300,000/s, since it ran no rate between that and 2,300,000/s.
- A refusal counts as a miss, but is answered early. So a p99.9 below 200 ms does not mean that a rate passed.
- In its warm-up run, with a wait of 208 s, 0.4.0 missed every rate from 1,200,000/s (99.881%) on. 0.5.0 passed up to 2,500,000/s, and then had 96.8, 75.6 and 76.8%, with pauses of up to 1,905 ms in all.
- The [earlier comparison](performance-0.5.0.md) had 2,300,000 against 1,300,000/s, on another VM and with coarser steps. The changes since then are within the spread between VMs.

## Where the time goes

| 0.5.0, ranges of three runs | 2,500,000/s | 3,200,000/s |
|---|---|---|
| Limit at 2.0 µs a question, ms, of 3,000 offered | 570 | 650 to 675 |
| Hosts finished, ms: half; 90% and last | 3,016 to 3,017; 3,017 to 3,018 | 3,045 to 3,055; 3,048 to 3,092 |
| Hosts' loops, %: computing; sending; on disk | 55 to 61; 2; 0 | 72 to 73; 3; 0 |
| Their waits, %: for a core; answers; a batch; work | 2 to 4; 2 to 4; 28 to 36; 2 to 4 | 13 to 15; 1; 7 to 8; 3 to 5 |
| Load generator, CPU seconds | 5.8 to 6.2 | 9.3 to 9.5 |

The last profile is of 59aa7edc: async-profiler in the host of `mass-reset --networks 12000 --hosts 1 --relays 1 --rate 100000,650000,650000`, third phase, on 10 cores of a busy machine.
Its samples sum to 5.69 µs a question, and the meter showed 5.87, and 0.89 for the relay. An update had 1.24 questions.

| Part | ns a question |
|---|---|
| Verifier: reading and prefetching links | 455 |
| Planning and asking | 702 |
| Storing the path and the route | 548 |
| Writing the answer | 339 |
| Waking, deciding and delivering | 483 |
| Hashing and queueing the update, and the rest | 379 |
| **The verifier's bookkeeping** | **2,906** |
| Deriving ids, decrypting and checking | 664 |
| Links to the relay: TLS, system calls, frames | 730 |
| Streams: on the verifier's loops, and on their own | 438, 411 |
| Polling and sleeping | 99 |
| Collection, compilation | 93, 75 |
| Leaks, the mirror of the log, all other threads | 111, 96, 64 |

The [previous profile](verifier-prefetches.md#profile) had 3,369 of 6,360 ns. The machine's load differed, so the two are no pair; [reset-burst.md](reset-burst.md#changes-to-the-cost) has the paired gains.

## Missed goals

| Goal | Result | What stands in the way |
|---|---|---|
| Three times 0.4.0's rate, and at least twice | 1.56 times | All verifiers start empty at once, and an update then needs twice the mean's questions. The machine sends at most 4,600,000 questions/s; 3,200,000 updates/s need over 6,000,000 for half a second. More loops and larger windows [did not help](reset-burst.md). Twice needs, by estimate, a fifth less CPU in all processes |
| 4 µs a question | 6.3 to 7.0 | The bookkeeping is 2.9 µs against 1.3, and is flat: about 40% waits for memory, in 25 places, and no method above 7%. Streams and the relay's links take another 1.6 |
| p99.9 of 10 ms at 300,000/s | 12 to 15 ms | Not isolated. The median is 3.2 ms. That phase is the hosts' first traffic, with 1.6 to 5.2 s of compilation, and the load generator itself sends up to 7 ms late |
| Warm verdicts above OpenBGPD's plaintext check | Not shown | OpenBGPD 8.8 did 5.2 to 8.9 million paths/s (median 7.9) and 0.4.0 did 4.6 to 4.7 million, in three runs at 40,000 networks on an idle VM. The three runs of 0.5.0 there hit my timeout of 100 s; on the busy machine its setup alone took over 2 minutes, and it then did 4.0 to 5.7 million in one fork. The last idle figure is [8.0 to 8.5 million at 15,000 networks](verifier-instructions.md). A verdict probes a link and checks an epoch for each hop, and cites them; OpenBGPD reads one record for each AS |
| 35 bytes a route over the stream, at 20,000,000 routes | 39.1 | See below |

The bytes are the live heap of the verifier alone, without sockets: 17 full tables and 2,983 small sessions, split over two event loops by route id, which counts up. The cryptography was stubbed, and every route was decided.
The build before the last changes had 39.5. A route's record takes 20 bytes. Most of the rest should be paths, which each session and each loop stores for itself; this harness also gave each loop its own answer cache.
[An earlier harness](verifier-tables.md#memory) had 31.5 for one loop. I did not find which of their differences explains that.

Two goals under overload have only unit tests here: that cached updates get their share of an event loop (`SessionSchedulerTest`), and that idle networks' caches give way to busy ones (`AnswerCacheTest`).
I did not repeat the lab in which 900 verifiers had filled a host.
