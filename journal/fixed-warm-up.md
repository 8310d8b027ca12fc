# A warm-up whose result does not depend on the machine's speed

This replaces the short warm-up of [node-start.md](node-start.md).

## Problem

A node of 2 cores with BGP was ready after 16 to 24 s on a loaded machine, and its first table still compiled. A profile of one start of 21.8 s had 11.2 CPU seconds in C2, 10.2 in the load and 2.4 in C1.
A compilation log showed why:

- **HotSpot's policy reacts to its queue.** With over 10 methods waiting for C2, new ones are compiled without profiling, and again later: 1,900 of them. The thresholds rise with the queue, and a method
  that has not run for 50 ms leaves it. So the load had to go on until the compiler was idle, and kept further methods crossing the thresholds. A slow machine reached the time limit with another set of methods.
- **Java 17 inlines any call that has run 100 times.** `UpdateQueue.addAnnouncement` took in the whole pipeline, which it calls once in 64 times: 31 KB of code, compiled twice.
- **The first leak from a router is verified with evidence.** Loading those classes discarded eight hot methods of the verifier 0.2 s into the table.
- **On a small machine the time limit ran from the start of the process,** also for a host of many networks, whose trees and records can take a minute. Its warm-up competed with them.

## Design

- `Tier3DelayOn`, `Tier4LoadFeedback` and `TieredCompileTaskTimeout` are out of reach. What is compiled then depends only on how often it ran, and the load can stop while the compiler works.
- The load is two passes of a fixed size, and the compiler drains after each. The second runs the compiled code, so that its wrong assumptions show before real traffic.
- Most updates need a question, some ask for evidence, and a router's table has a leak of prefixes that have another route.
- A host of many networks starts its thorough warm-up, with its own time limit, once everything else has started.

## Trials

A node of 2 reserved cores on a machine with a load average of 45 to 300, whose speed varied by half between runs; 10,000 networks, BGP, 290,000 routes at 500,000/s right after readiness, under a profiler. One run each.
**Rows marked * had a warm cache by my mistake:** the node was stopped gracefully, and restored its links.

| Step | Ready after, s | C2's CPU s | The table's p99.9, ms |
|---|---|---|---|
| Before | 21.8, 19.0 | 11.2, 10.3 | 1,752, 687 |
| One fixed pass, and the three options* | 12.2 | 8.8 | 453 |
| The same with thresholds of 8,000 and 40% of the load* | 11.9 | 10.8 | 618 |
| One pass, with `InlineSmallCode=500`*; without five loop optimizations* | 10.4; 10.4 | 6.5; 7.1 | 506; 340 |
| Two passes* | 8.7 | 5.6 | 297 |
| Also `InlineFrequencyCount=3000`* | 8.0 | 4.0 | 135 |
| The same with a cold cache | 10.5 | 6.7 | 788 |
| An eviction every 500 verdicts | 14.3 | 8.4 | 668 |
| Also half the thresholds for the verifier, the transport and the core | 13.8 | 8.9 | 494 |
| The same with the compilers at nice 8 | 16.3 | 9.2 | 1,109 |
| The row before that with [new compiler options](compiler-options.md), at a load average of 45 | 8.8 | 4.6 | 282 |

## Wrong guesses

- **Lower thresholds with less load** compiled more start-up code, and no more of what the table needed.
- **Compilers at a lower priority** would leave the cores to the first table. They also leave them to the warm-up's load, which then runs longer in slow code.
- **The stream's routes seemed to train the questions.** They asked about 8,000, under the threshold, and a table over the stream then had 55% of its routes refused. With 57,000 questions it had none.

## Result

On an idle machine a node was ready after 9.4 to 9.7 s on 2 cores, and after 6.2 s on 4; the tables are [below](#a-small-node).

`bench mass-reset --networks 2000 --hosts 4 --rate 20000,60000 --duration 3` on 10 cores, with half of the thorough warm-up's single updates live: the four hosts compiled for 0.70 and 0.78 s in the two phases.
The earlier figures, in phases of 5 s, were 2.4 to 2.7 and 0.9 to 1.2 s. Thresholds at a fifth changed neither, and made the lab 8 s slower. The run on 500 machines was not repeated.

The three queue options on one host of 10 cores gave 1.5 and 1.2 s of compilation, against 2.2 and 0.9 s. That is within the noise of single runs, so hosts of 8 cores or more do not have them.

## A small node

`./hopproof bench interfaces --networks 10000 --hosts 3 --node-cores N --rate R --interface bgp,bmp,stream` restarts a node without the launcher's cache, and sends it 290,000 routes as soon as it is ready.
One run each at commit `c49ca3f3`, with a wait of 7 s. The goals are 10 s, and 500,000 routes/s on 2 cores. Cells are BGP in strict mode, BMP and the stream.

| Cores | Offered routes/s | Ready after, s | Routes/s, thousands | p99.9, ms | Resident MiB |
|---|---|---|---|---|---|
| 2 | 300,000 | 9.7, 9.4, 9.6 | 294, 280, 297 | 38, 70, 23 | 437, 414, 435 |
| 4 | 500,000 | 6.3, 6.2, 6.2 | 407, 452, 491 | 121, 101, 29 | 644, 575, 629 |

With 40,000 networks, a node of 2 cores was offered 1,160,000 routes at 500,000/s, in one run with a wait of 2 s. Over BGP it was ready after 10.0 s and took **347,000** routes/s, with a p99.9 of **1,012 ms**.
Over BMP it was ready after 9.1 s and took **467,000**/s, with 171 ms.
