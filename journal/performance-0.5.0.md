# The highest rate, against release 0.4.0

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

## What stands in the way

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
