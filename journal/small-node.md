# A node of one network on 2 cores

## Problem

The goals were 300,000 updates/s with a full table, ready in 5 s, and 512 MB resident. Nothing measured such a node, and the generated
table had only 40,000 paths. `bench interfaces --node-cores 2` now does, on 1,160,000 routes with 141,000 paths. That table has 77,000
links, where a real one has 124,000.

The trials below are single runs on JDK 17 with the memory of an 8 GB machine, beside other builds (load average 15 to 90). Their CPU
times vary by half, and their memory figures little.

## Start

The first run was ready after 23.5 s and 42.7 CPU seconds, later ones after 14.5 and 16.6 s.

| Part | CPU s |
|---|---|
| Until the listeners are open | 4.3 to 5.9, of which the main thread 1.4 to 2.1 |
| C2, for 2,000 methods of which none exceeds 2% | 7.5 to 11.7 |
| C1 | 2.0 to 3.4 |
| The warm-up's own load | 11 to 21 |

Two cores have 10 CPU seconds in 5 s, so on this JDK a node cannot be both compiled and ready in that time.

| Change | Gain |
|---|---|
| The command line builds only the named subcommand | It was 35% of the main thread |
| `JKS` for Netty's in-memory key stores, in place of PKCS #12 and its PBKDF2 | It was 4% of the first 5 s. With the row above, the listeners open after 3.3 to 3.9 CPU s |
| Two C2 threads | 18.1 s to 13.1 s |
| Also all thresholds at 0.3 | None: 14.5 s. Dropped |
| 25,000 updates/s in the warm-up in place of 130,000, and router tables of 6,000 routes in place of 60,000 | With BGP and BMP configured, the tables had starved the rest: 1,730 verdicts in 25 s, and then 210,000 |
| C2's thresholds alone at a third | 26.7 s to 20.4 s, on a busier machine |

I expected the lighter load to halve the start. It did not, because code that runs once in a pass of an event loop needs thousands of
passes at any load. The warm-up now ends before that tail does, at 500 ms of compilation in a round.

## Memory

The live heap is about 160 MB. The rest was G1, which doubles a small heap whenever pauses take 1% of the time, and the warm-up, whose
tables left 2 GB of garbage.

| Options, stream protocol | Resident MiB |
|---|---|
| Before | 1,819 |
| `G1ExpandByPercentOfAvailable=0`, free ratios of 20 to 40%, a young generation of 48 MB | 1,005 |
| The serial collector instead | 881, with full collections of up to 341 ms. Dropped |
| G1 as above, with the lighter warm-up | 584 |
| Also 32 MB, and two malloc arenas | 520 |

## A router's routes

A shuffled BGP table stored 330 bytes of attributes for each route, which with the doubled arrays exceeded the routers' share of a 4 GB
machine. The large arrays now have pages, and equal attributes are stored once. [routers-throughput.md](routers-throughput.md#a-table-of-real-proportions) has the cost.

## Result

`bench interfaces --node-cores 2 --rate 300000 --interface stream,bmp,bgp` at `38812eb`, one run on an idle VM, with no missed or wrong verdict.
The node has both a BGP and a BMP listener, which lengthens its warm-up.

| Interface | Routes/s | p99.9, ms | Resident MiB | Ready after, s |
|---|---|---|---|---|
| Stream | 299,000 | 55 | 403 | 19.1 |
| BMP | 297,000 | 187 | 520 | 19.8 |
| BGP in strict mode | 245,000 | 928 | 624 | 18.4 |

## Ready in 5 s

Release 0.2.0 took 9 s, so 19 s was a regression. A node of up to 16 networks is now ready 4.4 s after its process starts, if it has synced.
The warm-up goes on in the background, and ends at 5,000 real requests a second. A new lab still waits for all of it; a restart does not.
`bench interfaces` used to plan its table after the restart. It now sends at once, or after `--delay`.

Single runs on 2 cores beside other builds (load average 12 to 57). The same variant missed between 98,000 and 386,000 routes, so only large differences count.

| Change | Effect |
|---|---|
| 32 private networks in place of 128, with a heap of 256 MB from the start | 51,000 verdicts in four rounds against 10,700; the collector's time 0.2 s against 1.4 s. Not timed apart |
| Also C2's thresholds at 30,000 calls in place of 1,500, with the full load and one event loop | 159,000 verdicts, and 2.9 s of C2 against 6.9 s. C2 had spent its first seconds on class loading, ASM and ZIP. We ship 20,000 and two loops |
| The warm-up starts before the node's store opens | Its first round ends 0.2 to 0.6 s earlier |
| String concatenation without `invokedynamic` | Not timed |
| A class data archive | The rounds end 0.7 to 1.1 s earlier, and a first table missed 392,000, 101,000 and 66,000 routes against 386,000, 122,000 and 186,000. Dropped: it takes 7 s to write for each jar and JDK |
| The JVM's thresholds, or low ones for Netty and our packages only | 134,000 to 389,000 missed against 92,000 and 165,000. Dropped |
| Only sealed announcements in the first rounds (`ede19ba4`); `Tier3DelayOn=200`; no branch profiles | No gain in three or four runs each. Dropped |
| No warm-up; no warm-up and no C2 | 275,000 and 257,000 missed, with a median of 0.8 and 1.1 s. Dropped |

No option gets a table that arrives at once decided in time: by then the warm-up has had 11,000 to 20,000 verdicts, and C2 has hardly begun on the verifier.
A missed route is refused as overloaded or times out, and gets its verdict as a change. With the table 18 s later, the p99.9 was 118 and 195 ms, against 138 ms when readiness waited for the warm-up.

`bench interfaces --node-cores 2 --rate 300000 --interface stream,bmp,bgp` at `af4ede20`, one run on a quiet VM, with the table at once and no wrong verdict.
Each table is done about 13 s earlier after the start than before.

| Interface | Ready after, s | Routes/s | p99.9, ms | Missed | Resident MiB |
|---|---|---|---|---|---|
| Stream | 4.51 | 299,000 | 1,187 | 4.8% | 506 |
| BMP | 4.54 | 280,000 | 1,056 | 0 | 474 |
| BGP in strict mode | 4.54 | 207,000 | 1,799 | 0 | 548 |
