# BGP and BMP: each set of attributes once, on one loop

This replaces the pipeline of [routers-throughput.md](routers-throughput.md). **The goal of 500,000 routes/s with 99.9% in 200 ms on 2 cores is missed,** and so is that of 20,000,000 routes in 4 GiB.

## Problem

A profile of a shuffled table of 1,160,000 routes on 2 cores had 9.4 µs a route over BGP in strict mode: the router's loop 2.9, the compilers 2.3, the verifier 1.9 and the collector 1.0.
Each route was parsed, hashed twice and copied to the verifier, which parsed its tokens again. The attributes were 141,000 arrays on a heap that was marked without a pause.
A connection was charged 1 MiB, so 3,000 could not exist.

## Design

| Part | Rule |
|---|---|
| `UpdateScanner` | A keyed digest of 128 bits over the raw attributes, without their prefixes. A known digest needs no parse and no comparison of bytes |
| `AttributeSets` | 48 bytes for each set, with what its one decoding derived, and a template: a route that has had a verdict. The verifier gets a further route as two ids |
| `SegmentedSlots` | Extendible hashing with 4 bytes a slot. A split moves 3,072 entries, where doubling a large table would stop the loop |
| `PagedLongArray` | Pages exist only where a value is not 0, so BMP pays for no path identifiers and no links |
| `AttributeTable` | Chains of 64-byte cells outside the heap. One size means no fragmentation that a neighbor could control |
| `RouterLoop` | One read for each socket and poll. Connections with a backlog take turns, four in a poll. One window, divided equally once it is full |

The verifier never refuses a route that names a template, because BMP keeps no attributes from which to retry it. The routers' own memory limit bounds those routes.

| Option | Outcome |
|---|---|
| Tell the verifier nothing of routes on valid paths | Not built. Dry runs, counts and the rules for holds are all by route |
| Run a session on a verifier's loop | Not built. The routers of a network read each other's tables, and one session would have one core |
| The stream's `SessionScheduler` | Not used. It refuses what is late; a BGP backlog can stay in its socket. So sessions share bytes and not time, and they are not scheduled together with streams |
| Keep the codec threads for large machines | Deleted. **A large machine was not measured afterwards;** the pipeline did 1,060,000 to 1,360,000 routes/s there, and one loop at 1.8 µs would do less |

## Results

`bench interfaces --node-cores 2 --rate 500000`, 40,000 networks, JDK 17, on a shared Xeon with a load average of 12 to 50. The other lab processes were not kept off the node's cores.
Both sides ran with commitment format 1 and the earlier verifier, the new one with a stand-in for `announceAlike`. Each cell is one run, and no verdict was wrong or missed.

| Step; BGP in strict mode, shuffled, profiled | µs a route | Router loop | Compilers | Routes/s |
|---|---|---|---|---|
| Before | 9.4 | 2.9 | 2.3 | 212,000 |
| Sets, templates, flat tables, one loop | 5.8 | 2.2 | 1.3 | 335,000 |
| A warm-up with 8,192 sets in place of 512; larger pages; the leaker without streams | 5.1 | 2.2 | 0.8 | 374,000 |
| Cell links out of line, so that an entry is one copy; no volatile reads on the loop; one copy less when returning | 4.6 | 1.8 | 0.8 | 435,000 |

| Alternating; old, new | µs a route | Routes/s, thousands | p99.9, ms | Resident MiB |
|---|---|---|---|---|
| BGP, shuffled | 6.6, 4.9 | 285, 407 | 1,752, 546 | 588, 516 |
| BGP, grouped | 4.6, 3.9 | 422, 489 | 437, 166 | 590, 500 |
| BMP, shuffled | 4.6, 4.4 | 427, 461 | 460, 381 | 521, 512 |
| BMP, grouped | 4.6, 4.0 | 410, 437 | 482, 452 | 538, 541 |

BMP's figures include its event stream and a status request every 2 ms. **The warm-up's larger table made the node ready 2 to 5 s later** (11.8 to 12.6 s before, 14.0 to 16.6 s after, and 15 and 22 s in the last, more loaded pair).
A repetition on an idle machine gave nothing: with two labs of 40,000 networks on 9 cores each, no run ended within the 125 s that I had allowed.

What remains of 4.6 µs is the loop's 1.8 (returning 0.6, new sets 0.4, known routes 0.3, the digest 0.2), the verifier's 1.0, and 0.8 for compiling Netty, TLS and leak code that the warm-up runs too rarely.

## 3,000 sessions

`bench large-router --networks 10000`, BGP, 500,000 routes/s offered.

| Run | Routes | Routes/s | µs a route | p99.9 of the large sessions; of the first second; of the small router |
|---|---|---|---|---|
| Reads of 2 KiB for all, two partitions each; loaded machine | 5,000,000 | 179,000 | 9.7 | 19 s; 5.0 s; 5.0 s |
| Turns, one partition, pages that are not copied; idle EPYC | 17,000,000 | 287,000 | 6.3 | 30 s; 1.6 s; 1.8 s |
| The same with the corrected benchmark; reserved cores of the loaded machine | 17,000,000 | 374,000 | 4.6 | 16 s; 1.6 s; 0.44 s |

The idle run took 134 resident bytes a route: about 83 on the heap, of which about half are the verifier's, and the rest attributes. Its two repetitions ended with a closed session, probably by the hold timer, since the
benchmark then sent no KEEPALIVE. It also asked for the status every 50 ms while the node caught up, which cost 0.5 to 0.75 µs a route in profiles. Both are corrected.

- **Memory.** With 20,000,000 routes a session was reset, over BGP at a heap of 1,758 MiB of 2,048, and over BMP in three of three runs. I take both for the memory limit, but did not read the node's log, and have no bytes a route for BMP.
  The tables may use 75% of the heap, which is about 18,000,000 routes. The route words and the sets, 14 bytes a route, are read by one thread only and could leave the heap.
- **Marking** never pauses while a heap with 10% free space is above its threshold of 70%: 0.45 µs a route. With a threshold of 88% and 30% free space it was 0.07, in one profile each.
- **A prefix with only rejected routes** probes the table of every other router: 0.3 µs a route with 0.2% of leaks.
- **The small router misses its deadline among 3,000 overloaded sessions,** with a median of 49 ms in the last run. It waits a round, and a round is long when thousands of sessions each have less than the 8 KiB that counts as a backlog. That is my reading; I did not trace it.
  Beside 10 sessions that fell behind, it had a p99.9 of 181 ms.
- **A leak of 180,000 routes** took 1.46 s and 17 µs a route, against 0.45 s and 4 µs for valid ones. In a profile the compilers had half of the time, since the warm-up has too few rejections. Each prefix also parses two sets.

## Wrong guesses

- **Equal small reads seemed to be fairness without a queue.** With 3,000 backlogs a round took so long that a router with 50 routes a second outgrew its 2 KiB.
- **Pages that grow in steps** wasted little, but every copy was promoted. Small pages for the first elements replace that.
- **I expected the parse to be BMP's cost.** Skipping it gained 0.2 to 0.6 µs of 4.6; compilation and questions are most of the rest.

## Sessions

| Question | Decision |
|---|---|
| SIGHUP | Java's only handler is `sun.misc.Signal`. A Unix socket needs no internal class, and returns errors to `systemctl reload`. The HTTP API would need a credential in the unit |
| The socket's location | Beside the configuration, not in the data directory, which backups and tests copy |
| TCP-MD5 for a subnet | Not offered: Netty sets keys by address only. The keys are set before the bind |

BIRD 2 connected to port 179 with the right password and not with a wrong one, and a reload that corrected the wrong one left the other session up. The unit's capability has not run under systemd.

## Next

1. Measure one session on an idle 2 cores and on a large machine, with the new verifier.
2. Serve the least recently served small reads first, so that a round has a bound with thousands of sessions.
3. Put rejections into the warm-up, and keep each set's rejection and alternative encoded.
4. Move 14 bytes a route off the heap, and make the status cheap for thousands of routers.

[router-loop.md](router-loop.md) has the later work.

## What 3,000 sessions showed later

| Finding | Evidence | Change |
|---|---|---|
| Netty accepts one connection in a poll, whatever its limit of messages, unless `respectMaybeMoreData` is off | Sessions were established at 100 a second, the small router after 32 s. My first fix only raised the limit, and changed nothing | Up to 256 in a poll |
| A prefix with only rejected routes searched every other router's table | 2.5 of the loop's 7.6 CPU seconds, with 0.1% of leaks: 0.6 ms for each | A counting Bloom filter of 8 MiB for the routers past the 16th. It takes 2% of the loop; 6% before its changes were batched |
| The leak tracker read every router's status for each lost client and each new incident | 11 CPU seconds after a restart, and no leak event meanwhile | Once for each round; the client's name tells a router |
| The benchmark's small router sent no KEEPALIVE after its phase | Its hold timer ended two runs that I first took for the memory limit | All sessions send them |
| The tables reached their limits at 19,985,000 routes | A heap dump has 82 bytes a route: the verifier's routes 16 and paths 13, prefixes 8, route words 8, their hash slots 8, sets 8, route ids 4, path identifiers 4. G1 held a sixth more | The heap may take 55% of the memory. No table was made smaller; 20,360,000 routes then left 70 MB |

Rejected: storing route ids and path identifiers as their XOR with the index. It saves 8 bytes only until routes change, so a node would fit at first and fail later.

### Missed goals

The figures are [below](#the-first-run-with-20000000-routes).

- **500,000 routes/s from 3,000 sessions.** The routers' loop is saturated. In profiles on a loaded machine, `recv` had a fifth to a quarter of it, and cache misses on each session's own tables much of the rest.
- **One BGP session on 2 cores** took 347,000 routes/s right after the start, and BMP 467,000. The table above has 407,000 for BGP, on another machine and after a longer warm-up.
  The two were not run side by side, so the shorter warm-up, less inlining or the new compiler options may have cost throughput. Compare `InlineFrequencyCount` at 100 and 2,000 first.
- **One session on a large machine** gets 475,000 routes/s over BGP and 719,000 over BMP, against 1,060,000 to 1,360,000 with the earlier pipeline. Scanning and returning would have to leave the loop again. That was not built.
- **A leak** takes 12.4 µs a route against 2.8. In a profile of 180,000 the loop had about 0.9 s, half of it for returning two routes for each prefix where a valid route returns none, the leak index 0.4 s and the compilers 0.4 s.
  The index now searches once for a route instead of twice; that was not measured alone.
- **20,000,000 routes over BMP** ended with a reset session. I did not read that node's log. At 4,000,000 routes BMP took 238 resident bytes a route and BGP 187; each BMP peer has its own tables.

## The first run with 20,000,000 routes

`./hopproof bench large-router --networks 10000 --hosts 3` offers a node of 2 cores and 4 GiB 20,000,000 routes from 3,000 BGP sessions, at 500,000/s. One run at commit `c49ca3f3`, with a wait of 12 s.

| | Goal | Result |
|---|---|---|
| Memory | 4 GiB | 3,213 MiB resident; 149 bytes a route, about 80 of them in the heap's tables |
| Routes/s | 500,000 | **384,000** |
| p99.9 of the first second; of all routes | 200 ms | **1.1 s; 17 s** |
| A small router beside them: median; p99.9 | 200 ms | 46 ms; **391 ms** |
| A leak of 180,000 routes | 0.31 s, like valid routes | **1.12 s** |
| `--interface bmp` | The same | **A session was reset before the end** |
