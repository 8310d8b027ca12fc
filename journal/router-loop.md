# Taking work off the routers' loop

This follows [router-tables.md](router-tables.md). **One session on 32 cores is still slower than in 0.4.0.** On 2 cores it is faster.

## Problem

One BGP session took 475,000 routes/s on 32 cores, and BMP 719,000, against over 1,000,000 with the earlier pipeline. The suspects were the new JIT options, the sender, and the deleted codec threads.
It is the threads: the routers' loop alone takes 2.1 µs a route, which is that rate. In a lab, 2 of its 490 samples were outside optimized code, and other JIT options gained nothing in single runs.

| Share of the loop, strict mode | Before | After |
|---|---|---|
| Reading the socket | 130 | 131 |
| Scanning, with the digest | 246 | 149 |
| Prefetching slots and sets | 176 | 149 |
| Routes with known attributes, of which splitting slot tables | 427, 112 | 387, 108 |
| Routes with new attributes, one in eight | 262 | 247 |
| Verdicts | 50 | 50 |
| Returning routes | 553 | 94 |
| All | 1,929 | 1,277 |

These are async-profiler's samples for three tables of `RouterTableBenchmark` with 24 communities, a node's JIT options and two partitions, on a machine with a load of 60 to 160.

## Changes

| Change | Its own gain |
|---|---|
| A strict session's socket moves to a second loop, which reads the stored attributes, encodes and writes. The routers' loop lists five words a route | The loop's CPU time: 2,116 to 2,434 ns a route before, 1,381 to 1,556 after. The second loop takes 460 to 520 |
| The digest compresses 1 KiB at a time with NH, and only the sums enter the two chains | 199 samples before, 82 after; 1,298 to 1,510 ns |
| During a backlog the partitions are woken every 2 ms, not after each read | Waking 8 of them had 47 of the loop's 490 samples in a lab. Not measured afterwards, and BMP's rate shows no gain |
| Evidence is saved with a pause of 10 ms | It had 269 of about 2,600 samples on 2 cores, since a generated table starts many incidents. Not measured alone. More incidents of such a burst can now exceed the queue of 1,000 and get no file |
| The slot tables' mask is a field | BMP 1,323 to 1,461 ns before, 1,255 to 1,434 after: within the noise |
| A leak's likely alternative is prefetched with it | Not measured alone |

The second loop reads entries that the first may remove meanwhile. So `AttributeTable` frees an entry only after the batches that were begun before its removal. Only strict sessions move: they read almost nothing, so the turns of `RouterLoop` do not change.

A step of two words, as in wyhash, would also halve the digest. But a neighbor then controls both factors, and complementing both is known to collide far more often than once in 2^64. That was reasoned, not tried.

## Result

`bench interfaces --interface bgp,bmp`, 40,000 networks, 1,160,000 shuffled routes, cold, with link tokens. 0.4.0 and this build without the last but one change alternated on one virtual machine of 32 cores, with equal seeds.
No verdict was wrong. 0.4.0 missed one or two in each table on 32 cores.

| Routes/s; p99.9 | 0.4.0 | Now | CPU wait of the two runs |
|---|---|---|---|
| 32 cores, `--hosts 2`, BGP | 727,000; 302 ms | 575,000; 61 ms | 267 s, 204 s |
| The same, BMP | 1,107,000; 319 ms | 701,000; 208 ms | |
| A second seed, BGP | 1,239,000; 177 ms | 681,000; 64 ms | 39 s, 0.3 s |
| The same, BMP | 1,045,000; 331 ms | 692,000; 165 ms | |
| `--node-cores 2 --rate 500000`, BGP | 349,000; 990 ms | 495,000; 199.7 ms | 5 s, 39 s |
| The same, BMP | 481,000; 251 ms | 488,000; 184 ms | |

On 2 cores the goal holds in this one run, without a margin.

## What stands in the way

- **One session on a large machine.** The loop still takes 1.4 µs a route, and no part of it has over a fifth. Reading and scanning on another loop would save about 280 of 1,277 samples, less the misses on bytes that another core has read, and decoding new sets there about 130 more.
  That would need the turns and the window across two threads, and was not built. Most of the rest is cache misses in the tables. A real BIRD sent 72,000 routes/s.
- **3,000 sessions.** The loop is saturated, and `recv` has a fifth of it: each session writes every 20 ms. In the first second the node also still accepts and opens sessions, which had 40% of the loop in the first seconds of a profile.
  A session's first 167 routes are drawn from about 830 sets, so nine in ten bring a new set and a new path (computed), where the average is one in eight.
- **A leak.** Of the loop's 192 samples, 116 decide and return two routes for each prefix, and none of the steps has over a quarter. The leak index had 88, of which 25 were the scan for reports, and the compiler 99. Valid routes return nothing in this mode.

## 20,000,000 routes over BMP

The node's log gave the cause of the reset: the routers' tables were at their limit, half of the heap. A class histogram showed why. Each of the benchmark's sessions has routes of all the network's neighbors, and BMP has a peer for each:
114 a session with that seed, so 342,000 peers with 58 routes each, where BGP has 3,000 tables. A peer is charged 4 KiB before its first route, which alone is 1.3 GiB.
The reset is the stated behavior at that limit. `--by-neighbor` gives each session few peers, as routers with 3,000 sessions in all would have.

`bench large-router --networks 10000 --hosts 3 --seed 5`, one run each, on 10 reserved cores of a machine with a load of 110 to 175. No verdict was wrong or missed.

| 20,000,000 routes, 3,000 sessions | BGP | BMP, `--by-neighbor` |
|---|---|---|
| Routes/s | 444,000 | 487,000 |
| Resident MiB; bytes a route | 3,142; 144 | 2,090; 91 |
| p99.9 of the first second; of all routes; of the small router | 1.4 s; 6.2 s; 1.3 s | 0.77 s; 6.9 s; 1.4 s |
| 180,000 valid routes; as many leaks | 0.44 s; 1.61 s | 0.37 s; 0.65 s |

Shrinking an empty store, or creating it late, would not make the first workload fit: both families are in use, and BGP leaves only 70 MB. One store for all peers of a session would, but a Peer Down would then scan it. That was not built.
