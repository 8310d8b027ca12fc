# The first half second of a reset decides the highest rate

## Problem

`bench mass-reset` missed 3,200,000 updates/s although the machine was a sixth idle and the hosts' event loops slept for a tenth of the phase. Four entries had looked at the mean cost of a question
([the last](verifier-prefetches.md)). **The mean is not the limit: in each of the 24 phases below, 57 to 84% of the misses are in the first of its three seconds.**

All verifiers start empty at one moment, so an update needs about 2.5 questions in the first 100 ms, and 1.15 in the last second. A throwaway trace in the event loops, at 3,200,000/s on 32 EPYC cores
(40,000 networks, JDK 17, the lab with the least wait of its virtual cores, 2 s):

| From, ms | Questions an update that asks | Questions/s sent | Loops' CPU time, %: mean, highest | A loop's longest wait of an update for its first step, ms: mean, highest |
|---|---|---|---|---|
| 100 | 2.5 | 4,610,000 | 75, 99 | 60, 107 |
| 200 | 1.7 | 4,610,000 | 80, 97 | 87, 160 |
| 400 | 2.1 | 2,610,000 | 53, 97 | 109, 161 |
| 600 | 1.5 | 4,300,000 | 75, 99 | 81, 215 |
| 1,000 | 1.4 | 4,020,000 | 76, 100 | 25, 86 |
| 2,000 | 1.2 | 3,490,000 | 72, 87 | 24, 81 |
| 2,800 | 1.1 | 3,240,000 | 72, 88 | 13, 20 |

The machine sends at most about 4,600,000 questions/s, and the loops then get three quarters of a core each. The offered load needs over 6,000,000/s for half a second. So the queue reaches its limit of 155 ms after 0.25 s.
A dip at 300 or 400 ms is in all six traces. I take it for the hosts' young collections, and did not match it with their logs.

## What did not lift the limit

`bench mass-reset --networks 40000 --duration 3 --seed 7311 --rate 300000,3200000,3200000`, one lab in each cell's position. No verdict was wrong. The first four rows are of 7efce78c's code, on one VM, and the others of c61ba7f5's, on another.

| Variant | First phase in time, % | Second | µs a question in the second | Wait of the virtual cores, s |
|---|---|---|---|---|
| Default: 6 loops a host, a young generation of 640 MB | 73.4, 86.1 | 86.3, 95.9 | 7.23, 6.71 | 19.5, 3.0 |
| 7 loops | 71.4, 79.7 | 87.9, 88.3 | 7.03, 6.95 | 10.2, 8.9 |
| 8 loops | 80.0 | 92.1 | 6.79 | 0.9 |
| A young generation of 2,600 MB | **96.9** | 96.2 | 6.45 | 2.1 |
| The window of lookups is the larger grant of two relays, as before | 82.6 | 87.9 | 7.12 | 13.8 |
| It is the sum of both grants, up to 8,192 (**chosen**) | 81.2, 85.6 | 91.0, 94.7 | 6.75, 6.75 | 3.5, 2.1 |
| Also up to 16,384, and a relay's initial window of 16 MiB | 81.7, 84.6 | 95.2, 96.3 | 6.60, 6.68 | 7.4, 2.9 |
| Also a young generation of 200 MB | 82.6 | 86.7 | 7.12 | 4.6 |

- **I took the window for the limit, and it was not.** In a small lab with two relays it had stayed below 2,800 for a second, while over 4,000 lookups were open. With the largest window 0 to 20% of the paths wait for it in the first 300 ms,
  against 36 to 91%, and the loops then queue the same work before it. The sum stays because each relay sizes its grant for half of the lookups; its gain is within the noise.
- The plain sum failed `LookupOverloadTest`: two initial windows keep slow relays late. So it applies once both links have delivered more than their initial window in time.
- The large young generation probably kept collections out of the first second. It was one lab, whose second phase had 516 ms of pauses against 366 to 408, so the default stays.
- The larger windows may gain 2 points in a second phase. They were not run against slow relays, so they are not the default.

## Changes to the cost

The harness is that of [verifier-prefetches.md](verifier-prefetches.md#changes), on a machine with a load average of 40 to 130. Ratios are medians of 7 to 11 alternations in one process, and **vary by 3 points between processes.**

| Change, including those above it | Time of an update | Allocated bytes |
|---|---|---|
| Before | 1 (2,400 to 3,000 ns) | 680 |
| `LinkBatch` probes each link once, and hands its words and directory indexes to the step | 0.96 | 680 |
| A record always has its tokens parsed by a simpler loop. The unparsed form is gone | 0.94 to 0.97 | 570 |
| A path joins a new link's lookup, and its answer wakes all waiters, without the general planner and merge | A further 0.95 to 0.98 in four processes, and 1.04 in one. With 2,000 routes a router, 0.94 and 0.97 | 570 |

`ProofCheckBenchmark`'s sealed answers in batches of 64, with the versions alternating in one process. The times include about 90 ns of the benchmark:

| Change, including those above it | 16 lanes, ns | 8 lanes | JDK 25, 16 lanes |
|---|---|---|---|
| Before | 802, 819 | 926 | 596 |
| Lanes are written 8 words at a time, with a constant stride, so their range checks merge | 758, 766 | 879 | 570 |
| The kernel stores half of its output before it loads the state again | **646, 669** | 846 | 580 |

The machine code showed the last: JDK 17 reused its first loads of the state for the final XOR, kept seven registers for them, and spilled the working state in every half round. It also has no vector rotation, so a half round is 88 operations and not 56.

## What failed

| Attempt | Result |
|---|---|
| Separate loops for the directory's slots, ranks and rows, for the likely prover of each link | 1 to 3% slower than one loop for the sender |
| Branch profiles on | 4 to 7% faster, in separate processes. They [lose the first reset](compiler-options.md) |
| `-XX:-UseInterpreter`, so that profiles cause no traps; `-XX:-UseFPUForSpilling`; `-XX:MinInliningThreshold=0`; `-XX:-UseVectorMacroLogic` | No gain |
| 80 consecutive updates of a router, in place of 5 | About 9% faster. That needs the stream server to hold updates back; not built |
| Loading the kernel's second message words late | Slower |

I had planned to halve the bookkeeping. A profile of the harness has about 1,000 ns of waits for memory in 25 places, and 1,500 ns of instructions in no method above 7%. Link entries in order of insertion, behind a small
index, would save about 100 ns by my count, and were not built.
