# A full table through BGP, BMP, HTTP and MRT

**Goal.** 300,000 routes/s through each, so 3.3 µs a route. A BGP or BMP table runs on its verifier's one event loop.

All figures here are from `bench interfaces` (40,000 networks, shuffled, cold caches) or from the same transfers on
a standing lab, on 32 cores shared with other builds. The load average is given because it changed the results more than
any edit did, so **no change below has a measured gain of its own**; each was chosen from a profile.

| Version | Load | BGP | BMP | HTTP | MRT |
|---|---|---|---|---|---|
| First | 54 to 65 | 194,000 | 232,000 | 139,000 | 156,000 with start-up |
| Changes 1 to 4 | 18 to 20 | 234,000 | 354,000 | 378,000 | 183,000 with start-up |
| Changes 1 to 5 | 55 to 84 | 226,000 | 252,000 | 224,000 | 225,000 after 2.8 s of start-up |
| All changes | 32 to 48 | 325,000 | 331,000 | 425,000 | 364,000 after 1.7 s of start-up |

No run had a wrong or a missed verdict.

| | Profile | Change |
|---|---|---|
| 1 | The first BGP table took 7.2 s of the loop's CPU beside 6.3 s of C2 compilation; later ones took 3.3 s | The warm-up sends a table over each configured protocol. C2 still ran for 2.6 s in the first real table |
| 2 | `RouteTable.find`: 14% of the loop, from chained buckets | Linear probing with the hash in the slot. It then had 8 to 11% |
| 3 | `verify --input` asked the file for its available bytes after every route | It asks only when its buffer is empty |
| 4 | Formatting 640 MB of JSON on one thread had the most samples in `verify --input` | Three threads format batches. Alternating runs under load showed no difference: 7.1 and 5.5 s before, 6.1 and 6.4 s after |
| 5 | Netty buffer methods that were not inlined, and their virtual calls: 12% of the loop | `ByteWriter` on a plain array |
| 6 | The verifier's hash map of route ids: 10 to 14% of the loop | `RouteIndex`, an array for consecutive ids |

Tried without effect: the parallel collector with a small young generation for `verify --input` (5.1 s against 4.9 s).

What remains is mostly cache misses: the prefix table, the verifier's path table and its link cache. Starting the
command line, loading a lab of 40,000 networks and connecting takes 1.6 s or more, which the benchmark reports apart.

## Backpressure

The first limit was 8,192 routes without a verdict. Routers send the prefixes of one path together, and all of them wait
for the same answers, so at an 80 ms round trip a table of cold paths could take 1,000,000 / 8,192 × 80 ms, or 10 s
(computed, not measured). In a shuffled table the same limit allows 8,192 distinct paths at once. The limit now weighs a
route by whether its path is new: 2,048 paths or 65,536 routes.

## Parsing on its own loop

The goal rose to 1,000,000 routes/s for one session. A `router` loop now frames (Netty's decoder), parses and indexes,
and hands batches to up to 8 partitions, chosen by the path's hash so that equal paths share an evaluation. Each
announcement gets a new id, which is reused only after its withdrawal's batch has come back; otherwise a verdict under
way could reach the route that replaced it. The window and the read size grow with the partitions.

`bench interfaces --rate 1000000 --interface bgp,bmp,bird` at 69de2b5, three runs with new seeds, on an idle virtual
machine of 32 cores whose CPUs waited 130 to 470 s for their host in each run. No verdict was wrong or missed.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| BGP in strict mode, routes/s | 210,000 | 424,000 | 373,000 |
| BMP, routes/s | 643,000 | 521,000 | 542,000 |
| A leak through BIRD in a steady stream, p99.9 | 39 ms | 20 ms | 34 ms |
| The same during a full table, which takes BIRD 14 s | 71 ms | 43 ms | 49 ms |
| Updates for prefixes without a leak while the node stops and starts | 0 | 0 | 0 |

**The rate goal is missed**, so at that offered rate the backlog gave a p99.9 of 1.4 to 3.7 s (BGP) and 0.6 to 0.9 s (BMP).
The earlier figures above had no link tokens, which double a route's size, and no change was measured alone.

- Over BGP the `router` thread was saturated. Strict mode, which the benchmark needs to check each verdict, parses each
  route's attributes a second time to return them; the default mode returns almost nothing, and was not timed without a
  router. The warm-up does not run that code either, which may be part of the cost.
- Over BMP the busiest sample of that thread was under 70%, so the limit is elsewhere, probably the window while the
  first 40,000 paths wait for answers. Not examined.

A real BIRD passed on 72,000 routes/s, so neither is the limit for one router.

## The router loop's own cost

A profile (async-profiler, timer mode) showed the `router` thread saturated over both protocols, with the verifier's loops a
quarter busy. Its shares over BGP in strict mode: returning routes 43%, of which parsing each route again 15% and flushes 12%;
the first parse 12%; the prefix slot's cache miss 8%; Netty's frame slices and the copy out of them 9%; waking the partitions 4%.

`./hopproof bench interfaces --interface bgp,bmp,http`, 32 cores, 40,000 networks, cold, link tokens, alternating, a new seed
for each run. No verdict was wrong or missed.

| Routes/s; p99.9 | Before (9bfe208) | With all changes below |
|---|---|---|
| BGP, strict mode | 332,000, 367,000, 455,000; 120, 118, 111 ms | 603,000, 596,000, 632,000; 79, 88, 93 ms |
| BMP | 677,000, 777,000, 707,000; 111, 105, 101 ms | 858,000, 923,000, 1,026,000; 106, 100, 95 ms |

**The goal of 1,000,000 is still missed over BGP, and in two runs of three over BMP.**

`benchmarks/run RouterTable` at each step, in ms for 1,000,000 routes: three rounds in turn, with BGP and BMP at the same time, on a
noisy VM of 32 cores and with the compiler options of a node. Each step includes those above it.

| Step | BGP | BMP |
|---|---|---|
| Before (5534652) | 2,374, 2,745, 2,398 | 1,272, 1,575, 1,284 |
| One store of prefixes, with the new leak index (b55a72d) | 3,258, 3,121, 2,906 | 1,540, 1,698, 1,601 |
| Messages framed in place, larger reads, one flush for each burst (fb7216b) | 2,180, 2,606, 2,598 | 1,353, 1,270, 1,269 |
| No reference stores in the readers, which cost G1's memory fence; no second decoding (4ca0b19) | 2,215, 2,231, 2,109 | 1,331, 1,345, 1,303 |
| The prefix slots of a read loaded ahead (9be7cdc) | 2,306, 1,862, 2,161 | 1,258, 1,165, 1,096 |
| Attributes stored in the form of a returned copy (bfe64cd) | 1,988, 1,517, 1,771 | 1,251, 1,097, 987 |
| References in young pages, batches sized ahead | 2,027, 1,411, 2,100 | 1,284, 1,041, 1,278 |
| Returned routes loaded with their verdicts | 1,763, 1,543, 1,741 | 1,259, 1,151, 1,174 |

The single store made this loop about a quarter slower, for a cause that was not isolated: it adds reference counts and volatile
array reads. The last two steps show no gain beyond the noise.

The warm-up now also runs strict mode. That was not measured alone.

What remains over BGP is flat, and much of it is first touches of memory: the stored attributes when they are written and again when
they are returned, and the batches that another core has read. These options were estimated from the profile and not built:

| Option | Estimate | Why not |
|---|---|---|
| Encode and write returned routes on another thread | 16 to 25% | It helps strict mode only, and the default mode returns almost nothing |
| Intern equal attributes, and skip their parsing | Up to 40% on this table, whose routes share 40,000 paths | It adds three dependent misses for each UPDATE, and gains little where a router already groups its prefixes |
| Attributes in an arena instead of two objects | 9% | An allocator with size classes, whose fragmentation outside networks control |

Wrong guesses:

- BMP was thought to be limited by the window of pending routes. Its thread was saturated too.
- The C2 compiler runs during each table, so the router's code was suspected of missing the warm-up. The compilation log showed
  only nine small methods of it in that time.
- Mixing two ASNs into the content hash in one step would halve its chain, but lets a neighbor cancel one word's difference with the
  next, whatever the seed. The hash instead has one chain for each field of the communities.

## One store of prefixes

The verifier kept its own copy of each prefix, to name it in a leak or a dry run. A BGP or BMP session now gives it a
`PrefixSource` instead, and the batches carry no prefix. A stream client has no other store, so its prefixes stay in the verifier.

The verifier reads that store from its own threads. This is safe because an index is reference-counted, and is not reused until each
partition that watched the route has applied the withdrawal. The alternative, adding the prefix on the router's loop as verdicts come
back, would put every leak and every dry run on the busiest thread.

## A table of real proportions

The goal rose to 2,000,000 routes/s, or 500 ns on the router's loop, for 1,160,000 routes on 141,000 paths. The loop's CPU time in
`benchmarks/run RouterTable` was 780 ns over BMP and 1,010 ns over BGP in strict mode. Over BMP: parsing 30%, the prefix table with its
prefetch 18%, the content hash 8%, the socket 8%, the batch 6%.

The machine was contended, and the same build took 1,010 to 1,800 ns, so only pairs of adjacent runs compare.

| Change | ns for each route, before and after | Kept |
|---|---|---|
| Pages in place of doubling, and 8 bytes less for each route | BMP 1,290, 1,360: none on a pre-touched heap. In a lab, growth had been a fifth of the loop | Yes |
| Also equal attributes stored once, looked up for each UPDATE | BGP 1,670, 2,700 | No |
| The same, looked up for 64 routes together, so that the misses overlap | BGP 1,820, 2,310 | Yes |

I expected interning to pay for itself through fewer copies by the collector. It does not: it takes 18% of the loop on a shuffled table,
for three dependent misses and a second hash. It stays because it saves about 300 MB for each such router. Skipping the parse of known
attributes was not built, since it would save less than those misses cost. The goal needs a second thread for one session.

`bench interfaces --interface bmp,bgp` at `38812eb` gave 847,000 and 472,000 routes/s, in one run whose CPUs waited 82 s for their host.

## A pipeline for one session

**Roofline.** 2,000,000 routes/s leaves 500 ns a route on each serial stage. A route with link tokens has about 370 bytes, so the session
carries 740 MB/s, and as much again back in strict mode. Over loopback the kernel took 100 ns a route to read and 110 to 220 ns to write,
which limits one socket thread to 3 to 5 million routes/s. The table needs two random cache lines a route, about 30 ns when their misses
overlap, and 70 bytes of new memory. Parsing, hashing and encoding took over half of the old loop, and need no order.

| Stage | Thread | Work |
|---|---|---|
| `RouterChannelHandler` | The listener's socket loop | Reads, finds message boundaries, writes |
| `MessageBatch` | Up to 6 codec threads | Parses one read to flat rows, hashes, finds known attributes and compares their bytes |
| `RouterConnection` | The listener's table loop | Applies the batches in order, takes verdicts, decides what to return |
| `PartitionSession` | Up to 8 verifier loops | Reads paths and communities from the batch itself |
| `OutputBatch` | The codec threads | Encodes returned routes, which are written in order |

On fewer than 4 cores the table loop runs the socket and the codec too, through the same code.

Decoding depends on state: the OPEN messages, and what earlier BMP messages showed about path identifiers. A decoder reads an immutable
snapshot and changes nothing. The table loop decodes a message again if it changes that state, or if its snapshot is outdated.

| Not built | Why |
|---|---|
| A table for each range of prefixes, on its own thread | The limit on unrouted prefixes and End-of-RIB would need agreement among threads. It is the next step if the table loop must go faster |
| Skipping the parse of known attributes | The verifier needs the path and the tokens of each route, so they would be stored twice over BGP, and for the first time over BMP |

CPU time in ns a route in `benchmarks/run RouterTable`, from async-profiler, in three alternating rounds on a busy machine. Each step
includes those above it. The last row has its own rounds, with its parent's figures in brackets.

| Step | BGP: table loop | Socket loop | Codec | BMP: table loop | Socket loop | Codec |
|---|---|---|---|---|---|---|
| Before (7ed8e57) | 1,479 to 1,646 | | | 706 to 769 | | |
| Decoding in batches, attributes by id (e0c4952) | 799 to 938 | | 512 to 562 | 379 to 414 | | 290 to 347 |
| The socket and the encoding off the loop (796fd86) | 306 to 357 | 213 to 237 | 675 to 700 | 267 to 285 | 155 to 185 | 312 to 334 |
| A prefix in one word (bfb6690) | 264 to 356 | 199 to 277 | 641 to 750 | 231 to 371 | 137 to 221 | 262 to 407 |
| Prefetch loops without branches, sparser slots, larger output batches | 400 to 412 (388 to 498) | 234 to 300 (249 to 352) | | 264 to 281 (313 to 327) | | |

The sum over all stages fell by a fifth over BGP, and not at all over BMP. The shorter prefix gains no time, and saves 16 bytes a route.

Losers and wrong guesses:

- Prefetching 64 messages ahead in place of a whole read (43643fa), to keep the slots in the TLB: 284 against 288 ns to apply a BGP route, and
  292 against 289 ns over BMP. Reverted.
- Queuing returned attributes in an `ArrayList` took 79 ns a route in a lab's profile. A store into `Object[]` checks the class of its
  element, which is the very miss that the codec threads were to take. The queue is a `byte[][]`.
- The benchmark counted its own work. Its BGP checker parsed on the thread that read the socket, and its BMP checker polled every 50 ms.
  The first now records arrival times on another thread, and the second polls every 2 ms.

### Result

`bench interfaces --interface bgp,bmp --hosts 2` on 32 cores, cold, with link tokens, as fast as the node reads, alternating, with new seeds. No
verdict was wrong. The later build also has the new checkers, a pre-touched heap and changes outside the router.

| | Before (7ed8e57) | The pipeline |
|---|---|---|
| BGP in strict mode, routes/s | 368,000, 423,000, 436,000 | 981,000, 1,085,000, 1,082,000 |
| Its p99.9 in ms; first verdicts missed | 245, 142, 143; none | 263, 265, 254; 115, 55, 336 |
| BMP, routes/s | 709,000, 818,000, 780,000 | 955,000, 1,021,000, 1,051,000 |
| Its p99.9 in ms; first verdicts missed | 285, 288, 364; 0, 3, 0 | 326, 242, 248; 11, 3, 0 |

**The goal of 2,000,000 is missed.** I expected the table loop to be the limit, and it took 800 ns a route over BGP in a lab on shared cores. But
a trace showed the verifier's six loops spending 2 to 3 µs on each announcement, and 6 to 10 µs in the first 300 ms. Batches then waited up to 38 ms
for a loop, and some paths timed out.

So the window of 2,048 new paths now grows only up to three partitions. Halving it for six, in single runs on 16 shared cores:

| Window | BGP routes/s; p99.9 in ms | BMP routes/s; p99.9 in ms | Missed |
|---|---|---|---|
| 12,288 | 913,000, 997,000; 245, 182 | 1,280,000, 1,091,000; 289, 269 | 1 |
| 6,144 | 1,260,000, 1,116,000, 1,329,000; 122, 127, 79 | 1,487,000, 1,040,000, 991,000; 179, 211, 211 | 0 |

Its cost is for a large node far from its relays: at an 80 ms round trip, 141,000 cold paths need at least 1.8 s in place of 0.9 s (computed).

On 2 cores (`--node-cores 2 --rate 300000`, single runs on a busy machine) the goals are missed too, except for BMP's memory. BGP reached 123,000 to
282,000 routes/s at 537 to 586 MiB, and BMP 174,000 to 177,000 at 471 to 508 MiB. That node now reports itself ready after 4.5 s, so the table meets
uncompiled code: C2 took about 5 of the 17 CPU seconds of one run, where the goal allows 7.7.
