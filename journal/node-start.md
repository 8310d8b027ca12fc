# Ready in 10 s

## Problem

A node was ready after 19 to 27 s, and later on 4 cores than on 2. Its warm-up ran until the compiler was idle, and its load kept new methods crossing the thresholds.

| CPU seconds on 2 cores of a busy machine, ready after 26.7 s | |
|---|---|
| Loading classes and opening the node | About 4 |
| C1: 7,900 methods, most of them start-up code | 4.0 |
| C2: 1,400 methods, none over 2% | 8.6 |
| The warm-up's load, mostly in profiling C1 code | About 30 |

## Design

- **Below 8 cores, and with up to 16 networks, the load has a fixed size:** 80,000 verdicts in bursts every 5 ms, one spike that exercises the queues and refusals, and then a low rate until the compiler is idle.
  It cannot stop, because HotSpot drops a queued method that has not run for 50 ms. It has fewer live questions, leaks, evictions and policy changes, and no single updates.
- **The large inlining limits and low thresholds start at 8 cores,** not 4.
- **With `CACHE_DIRECTORY`, the launcher keeps the JVM's cache:** class data on Java 17 to 24, the AOT cache from 25. A second JVM at the lowest priority writes it during the first start.

## Results

`bench interfaces --networks 10000 --node-cores N --interface stream`, JDK 17, no cache, with BGP and BMP listeners. Three alternating runs on an otherwise idle machine, beside other labs.
The table of 290,000 routes follows at once, at 300,000/s, and no route missed its deadline in any run. The second commit also has a faster verifier.

| | Ready after, s | The table's p99.9, ms | Its CPU s | Resident MiB |
|---|---|---|---|---|
| 2 cores, `7a87507d` | 19.3, 19.1, 18.8 | 30, 61, 96 | 1.0, 1.0, 1.1 | 448 to 460 |
| 2 cores, `bbfdec3f` | **10.9, 11.4, 10.2** | 106, 79, 87 | 1.3, 1.3, 1.3 | 457 to 476 |
| 4 cores, `7a87507d` | 26.8, 25.0, 24.9 | 29, 38, 33 | 1.4, 1.4, 2.0 | 1,200 to 1,329 |
| 4 cores, `bbfdec3f` | **7.5, 8.3, 8.0** | 38, 31, 50 | 2.1, 2.1, 2.2 | 680 to 755 |

The price is 0.3 to 0.7 s more CPU time in the first table, where the code for TLS records and for leaks is still compiled. On 2 cores the goal is missed by a second.

Readiness holds at full size too. In one run with 40,000 networks on 2 cores, a table of 1,160,000 routes at 300,000/s followed at once and missed nothing. Stream, BMP and BGP were ready after 10.6, 12.6 and 10.5 s,
and had a p99.9 of 91, 129 and 105 ms. BMP and BGP used both cores fully, so a slower machine has no margin.

The trials below are single runs on 2 reserved cores of a machine with a load average of 50 to 100, where everything took about 1.5 times as long. The tables had 400,000 or 600,000 routes.

| Trial | Listening after, s | Ready after, s | Table missed |
|---|---|---|---|
| The old warm-up | 4.2 | 26.7 | 35% at 300,000/s |
| Large bursts, cut off after 9 s | 5.1 | 10.9 | 47% at 200,000/s |
| The same with class data | 2.8, 3.0 | 10.1, 9.8 | 48%, 45% |
| The same with the JVM's own C2 thresholds | 4.0 | 10.3 | 61% |
| The same on JDK 25 with the AOT cache; two private loops, and one | 3.4, 4.3 | 11.4, 11.1 | 75%, 15% |
| A fixed size of 100,000, with the faster verifier; two private loops, and one | 3.9, 4.2 | 16.0, 14.9 | 7%, 6% at 300,000/s |
| The same with one loop on JDK 25; without and with the launcher's cache | 5.9, 4.1 | 17.8, 14.1 | 47%, 5% |

**I expected a cache to do most of the work.** It saves 1 to 2 s of class loading, and on JDK 25 nearly all compilation during the table, but the compilers need the same time before.
A time limit never gave true readiness. Higher C1 thresholds only moved the time to the interpreter. One private loop was no clear gain, so there are still two.

Writing the cache when the node stops was rejected: it would add 5 to 20 s to the first restart. The start after an upgrade has no cache either way.
The launcher does not look for a newer JDK, since JDK 25 without a cache was no faster.

## The short warm-up cost hosts of many networks their first minute

On 500 machines, hosts of 2 cores compiled for about 1.5 s in every phase of a mass reset, and their loops waited for a core 30 to 45% of the time. Their batches are small, so
the code that runs once in a pass matters, and the short warm-up leaves it out. I had tested it only with one table at 300,000/s. A host of over 16 networks now has the thorough warm-up again.

`bench mass-reset --networks 2000 --hosts 4 --duration 5 --rate 20000,60000` on 8 cores, one lab for each value. Cells are the sums of the four hosts.

| | First phase: CPU s | Compilation s | Second phase: CPU s | Compilation s |
|---|---|---|---|---|
| 0.4.0 | 13.1 | 1.3 | 14.3 | 1.1 |
| The short warm-up | 18.7 | 6.5 | 17.1 | 3.2 |
| With single updates, in rounds of 0.5 s | 15.1, 13.7 | 3.0, 2.5 | 15.6, 14.5 | 1.6, 1.1 |
| Also rounds of 1 s, each with new connections and a policy change (chosen) | 12.8, 12.6 | 2.4, 2.7 | 14.9, 14.7 | 1.2, 0.9 |

The run on 500 machines was not repeated. A node of one network keeps the short warm-up, and so still compiles that code under its first traffic.
On hosts of 8 cores the request queues were not a loss: 9.4 to 9.8 µs a question with them, and 9.8 to 11.1 with the earlier stream server, in one lab each.

## Next

The warm-up of large hosts is unchanged, and a first mass reset on 32 cores still compiled for 7 s over four hosts. The cache has not been timed on an idle machine.
