# The highest rate, against release 0.4.0

## Commit 1b2837ef

**In the second of two comparisons, the highest tested rate at which all three runs had 99.9% in time is 2,300,000/s for 0.5.0 and 1,300,000/s for 0.4.0, a ratio of 1.77.**
In the first, on a VM that was short of CPU time, it is 300,000/s for both. No verdict was wrong in either.

| Comparison | Seed | Highest such rate: 0.4.0 | 0.5.0 | Wait of the virtual CPUs for their host |
|---|---|---|---|---|
| First | 60713 | 300,000/s | 300,000/s | 111 to 239 s in five runs, 17.8 s in one |
| Second | 81244 | 1,300,000/s | 2,300,000/s | 0.4 to 1.7 s in four runs, 61.8 and 13.6 s in the first pair |

- **One of those three runs of 0.5.0 missed the lower rate of 1,900,000/s** (99.653%). If every lower rate must pass too, its result is 300,000/s, since no rate between the two was tested.
- **The ratio is approximate.** The rates are 300,000/s or more apart, and 0.4.0 passed 1,600,000/s in all three runs of the comparison with ef74ab24 below. Against that rate, the ratio is 1.44. Both miss the goal of 3 times.
- The first comparison establishes no ratio. Only 300,000/s passed in all six runs of either build.

`./hopproof bench mass-reset --networks 40000 --duration 3 --seed SEED --rate RATES`, on a VM of 32 EPYC cores with JDK 17 that ran nothing else, but shared its host. In each comparison, commits 3ab47e1d (0.4.0) and
1b2837ef (0.5.0) alternated three times, 0.4.0 first, with no warm-up run. Each run was one lab of 4 hosts with link tokens, which ran its table's rates in rising order.

- **A low rate runs first,** so the higher rates meet hosts that have already had traffic and compiled code for it.
- A provider's periodic check of its customers starts only after 10 s, so these phases of 3 s do not include it.

### First comparison, short of CPU time

No run reported a failed check.

| Build | Wait of the virtual CPUs, s | Wall time, s |
|---|---|---|
| 0.4.0 | 17.8, 201.5, 173.8 | 95, 92, 90 |
| 0.5.0 | 239.0, 110.7, 143.9 | 136, 111, 114 |

Each cell lists runs 1, 2 and 3. The time for all processes includes the logs. Compilation and pauses are sums over the hosts.

| Build | Updates/s | In time, % | p99.9, ms | µs a question: all | Hosts | Relays | Hosts' compilation, s | Hosts' pauses, ms | Stolen CPU time, % |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | **300,000** | 100, 100, 100 | 77, 78, 113 | 25.41, 29.02, 29.18 | 20.33, 23.54, 23.67 | 4.60, 5.00, 4.85 | 3.5, 2.5, 2.4 | 0, 0, 0 | 0, 15, 18 |
| | 1,300,000 | 100, 95.824, 95.657 | 86, 203, 212 | 14.18, 15.23, 15.15 | 11.96, 13.12, 13.02 | 2.09, 1.95, 1.93 | 0.8, 2.0, 1.1 | 104, 195, 206 | 0, 11, 14 |
| | 1,600,000 | 99.563, 91.211, 70.193 | 176, 223, 272 | 12.98, 14.37, 15.43 | 11.05, 12.36, 13.32 | 1.84, 1.85, 1.92 | 1.3, 1.0, 1.2 | 279, 169, 219 | 0, 8, 14 |
| | 1,900,000 | 74.414, 75.031, 60.900 | 336, 208, 255 | 13.62, 14.68, 16.06 | 11.85, 12.71, 13.97 | 1.70, 1.86, 1.94 | 0.7, 0.6, 1.2 | 590, 155, 329 | 0, 7, 11 |
| 0.5.0 | **300,000** | 100, 100, 100 | 20, 29, 18 | 23.49, 22.99, 23.74 | 19.19, 18.50, 19.36 | 3.85, 3.96, 3.91 | 6.6, 5.8, 6.5 | 0, 0, 0 | 3, 2, 0 |
| | 1,900,000 | 99.132, 99.998, 99.629 | 207, 148, 187 | 9.02, 8.32, 9.39 | 7.71, 7.10, 8.03 | 1.20, 1.15, 1.26 | 3.9, 4.5, 6.1 | 324, 252, 312 | 6, 0, 3 |
| | 2,300,000 | 86.433, 99.720, 99.798 | 342, 187, 184 | 8.50, 7.25, 8.25 | 7.25, 6.17, 7.02 | 1.17, 1.01, 1.15 | 5.6, 2.1, 2.4 | 510, 312, 389 | 13, 0, 2 |
| | 2,600,000 | 83.866, 94.485, 92.860 | 494, 365, 262 | 8.68, 7.49, 8.46 | 7.53, 6.42, 7.23 | 1.07, 0.99, 1.11 | 2.1, 1.3, 2.2 | 1,376, 563, 989 | 5, 7, 2 |
| | 2,900,000 | 13.307, 98.535, 90.492 | 1,131, 237, 289 | 11.74, 7.05, 7.88 | 10.40, 6.06, 6.73 | 1.24, 0.95, 1.09 | 2.5, 1.5, 1.2 | 2,313, 579, 596 | 14, 0, 1 |
| | 3,200,000 | 43.384, 67.929, 70.851 | 610, 264, 295 | 10.65, 8.99, 8.60 | 9.36, 7.76, 7.46 | 1.21, 1.16, 1.08 | 2.2, 2.8, 2.3 | 1,871, 701, 746 | 11, 4, 1 |

- 0.5.0 was not run between 300,000 and 1,900,000/s, nor 0.4.0 between 300,000 and 1,300,000/s. Above 300,000/s, one run of 0.4.0 passed 1,300,000/s and one run of 0.5.0 passed 1,900,000/s.
- At 1,900,000/s, 0.5.0 had 99.1% or more in time at 8.3 to 9.4 µs a question, and 0.4.0 had 61 to 75% at 13.6 to 16.1 µs. Runs 2 and 3 of 0.4.0 lost more CPU time in that phase than any run of 0.5.0.
- Stolen time does not explain every miss. With 0% stolen, 0.5.0 missed 2,300,000/s (99.720%), and 0.4.0 missed 1,600,000/s (99.563%).

### Second comparison

| Build | Wait of the virtual CPUs, s | Wall time, s |
|---|---|---|
| 0.4.0 | 61.8, 0.4, 0.7 | 90, 65, 61 |
| 0.5.0 | 13.6, 1.7, 0.7 | 110, 93, 89 |

| Build | Updates/s | In time, % | p99.9, ms | µs a question: all | Hosts | Relays | Hosts' compilation, s | Hosts' pauses, ms | Stolen CPU time, % |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 300,000 | 100, 100, 100 | 86, 68, 73 | 25.84, 23.71, 23.95 | 20.50, 18.75, 18.87 | 4.79, 4.42, 4.60 | 2.6, 2.1, 2.3 | 0, 0, 0 | 1, 0, 0 |
| | **1,300,000** | 100, 100, 100 | 131, 76, 67 | 14.64, 14.20, 14.25 | 12.41, 11.97, 11.98 | 2.11, 2.06, 2.08 | 1.3, 1.5, 1.0 | 181, 109, 105 | 1, 0, 0 |
| | 1,600,000 | 94.111, 99.976, 99.406 | 375, 163, 179 | 13.66, 12.91, 13.17 | 11.71, 10.96, 11.24 | 1.84, 1.85, 1.79 | 0.9, 1.9, 2.6 | 931, 113, 137 | 5, 0, 0 |
| 0.5.0 | 300,000 | 100, 100, 100 | 18, 16, 16 | 22.50, 22.51, 22.82 | 18.32, 18.34, 18.67 | 3.83, 3.78, 3.72 | 5.2, 4.9, 6.3 | 0, 0, 0 | 0, 0, 0 |
| | 1,900,000 | 99.653, 100, 100 | 183, 119, 118 | 8.69, 8.08, 8.41 | 7.47, 6.93, 7.23 | 1.14, 1.06, 1.10 | 4.0, 4.4, 5.7 | 260, 264, 243 | 1, 0, 0 |
| | **2,300,000** | 99.997, 100, 100 | 163, 131, 119 | 7.31, 6.99, 7.10 | 6.22, 5.95, 6.02 | 1.02, 0.98, 1.01 | 2.8, 1.7, 1.3 | 329, 309, 253 | 0, 0, 0 |
| | 2,600,000 | 92.097, 99.710, 100 | 363, 188, 132 | 7.11, 7.07, 7.13 | 6.13, 6.08, 6.12 | 0.92, 0.94, 0.95 | 0.7, 1.1, 1.2 | 477, 377, 540 | 0, 0, 0 |
| | 2,900,000 | 69.970, 99.449, 98.377 | 623, 198, 229 | 8.01, 6.83, 6.84 | 7.03, 5.89, 5.85 | 0.93, 0.89, 0.94 | 1.0, 0.7, 1.1 | 1,319, 547, 626 | 0, 0, 0 |

- Runs 2 and 3 had waits under 2 s. In both, 0.5.0 passed every rate up to 2,300,000/s and 0.4.0 every rate up to 1,300,000/s. Each build passed its next rate in one of the two.
- Run 1 of 0.5.0 missed 2,600,000 and 2,900,000/s by far more than the other runs, although those phases report 0% stolen.

## Commit ef74ab24

`bench mass-reset --networks 40000 --seed 90417 --duration 3`, on an otherwise idle VM of 32 EPYC cores with JDK 17. Commits 3ab47e1d and ef74ab24 alternated three times. A lab ran its rates in
rising order, on cold verifiers with link tokens, and every answer was sealed. No verdict was wrong. The virtual CPUs waited 7.6, 0.9 and 1.2 s for their host in the old runs, and 2.3, 1.0 and 1.4 s in the new ones.

| Build | Updates/s | In time, % | p99.9, ms | µs a question: all | Hosts | Relays | Hosts' pauses, ms | Idle, % |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 300,000 | 100 | 75, 78, 70 | 23.6, 22.9, 24.1 | 18.2 to 19.2 | 4.2 to 4.5 | 0 | |
| | 1,300,000 | 100 | 90, 97, 80 | 14.4, 14.3, 14.5 | 12.1 to 12.3 | 2.1 | 110 to 185 | |
| | **1,600,000** | 99.92, 99.95, 100 | 176, 167, 153 | 13.0, 13.1, 13.0 | 11.1 to 11.2 | 1.8 | 117 to 270 | |
| | 1,900,000 | 70.6, 95.9, 96.0 | 354, 203, 205 | 14.3, 12.4, 12.2 | 10.4 to 12.5 | 1.7 | 189 to 538 | |
| | 2,200,000 | 77.7, 85.3, 78.3 | 326, 205, 220 | 12.3, 12.1, 13.1 | 10.4 to 11.3 | 1.7 | 257 to 772 | |
| 0.5.0 | 300,000 | 100 | 15, 14, 14 | 24.1, 24.0, 25.4 | 18.3 to 19.4 | 5.3 to 5.5 | 0 | 63 to 64 |
| | **1,900,000** | 100 | 76, 79, 86 | 9.0, 9.0, 9.1 | 7.4 to 7.6 | 1.5 | 226 to 242 | 33 to 35 |
| | 2,300,000 | 99.2, 99.4, 99.0 | 185, 190, 194 | 8.2, 8.2, 8.5 | 6.7 to 7.1 | 1.3 to 1.4 | 288 to 326 | 24 to 28 |
| | 2,700,000 | 82.6, 97.2, 88.4 | 346, 207, 246 | 8.7, 8.0, 8.6 | 6.7 to 7.4 | 1.2 to 1.3 | 509 to 653 | 13 to 24 |
| | 3,100,000 | 58.9, 82.4, 69.0 | 469, 240, 241 | 9.9, 8.3, 9.6 | 7.0 to 8.6 | 1.3 to 1.4 | 528 to 1,386 | 11 to 14 |
| | 3,500,000 | 64.8, 47.9, 62.8 | 367, 594, 232 | 8.8, 10.4, 9.2 | 7.5 to 9.0 | 1.3 | 531 to 1,952 | 11 to 12 |

**The highest passing rate lies between 1,900,000 and 2,300,000/s, which is 1.2 to 1.45 times the release's 1,600,000/s. The goal of 3 times is missed,** and so are 4 µs a question and a p99.9 of 10 ms at 300,000/s.

### What stands in the way

- A question still costs the hosts 6.7 µs and the relays 1.3 ([bytes-and-threads.md](bytes-and-threads.md), [verifier-instructions.md](verifier-instructions.md)).
- The machine is a quarter idle at the first rate that misses. A reset's first moments need about twice the mean questions, and the deadline buffers only 155 ms.
- The hosts' pauses rise to 0.5 to 2 s in the later phases, summed over four hosts. Those phases also inherit the garbage of the earlier ones, so a rate as first traffic may do better.
- At 300,000/s a relay now costs 1 µs more for each question. The likely cause is the new [poll interval](pacing.md), which lets a lightly loaded loop poll more often.

## Two relays on a real network

With 48 hosts on 2 relays of 3 cores (2974f364, one run), the shorter answers gained nothing: 174,000 to 276,000 updates/s were in time. **The reports point to the relays' machines, and not to the shares.**

| From 200,000 to 1,200,000 offered updates/s | |
|---|---|
| A relay's one event loop: running; waiting for a core | 59 to 68%; 24 to 32% |
| That loop without work, which includes waiting for a share | 3 to 6% |
| Its machine: kernel; stolen; idle | 32 to 41%; 16 to 32%; 14 to 21% |
| The relays' CPU time in a phase, whatever the load | About 7.7 s, or 2.6 to 3.2 µs a lookup once saturated |

A window that was too small would leave the loop without work. It is instead runnable for about 90% of the time, beside the network's tunnel, on cores of which a quarter is withheld.
A relay of 3 cores has one loop, since the default is half of the cores rounded down. [relay-machines.md](relay-machines.md) has the same run with `threads = 2`, which gained nothing.
