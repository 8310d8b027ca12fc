# The critical path, from the baseline to now

## Baseline

Tag `baseline`, commit b1c188d: the first version with every part working. It already had one thread for each verifier,
primitive tables, stored openings and customer-first questioning, so those choices have no before-and-after figure here.

Unless noted, figures are from `bench mass-reset` with 40,000 networks, 4 hosts and 3 replicas on an otherwise idle
32-core AMD EPYC virtual machine, Java 17, no link tokens, a new seed for each run. The 300,000/s phase ran first. Two
versions in one table row pair alternated, three runs each. No run had a wrong verdict. Different pairs ran on different
machines, so compare within a pair only.

| Pair | Version | 300,000/s: p99.9 ms | Host CPU s | 1,000,000/s: % in time | 1,400,000/s: % in time |
|---|---|---|---|---|---|
| 1 | Baseline | 322, 347, 283 | 111 | 95.7, 97.9, 97.0 | 82.3, 92.6, 89.0 |
| 1 | JIT tuning, ternary tree, spaced ledger commits, overlapped hop lookups | 100, 138, 161 | 110 | 98.9, 98.2, 97.9 | 93.2, 94.6, 94.4 |
| 2 | The above, with batch prefetch | 143, 148, 127 | 111 | 97.6, 98.2, 99.8 | 92.2, 90.5, 93.4 |
| 2 | Event loop chosen at first use | 85, 121, 109 | 112 | 99.4, 99.6, 99.6 | 95.7, 95.6, 90.8 |
| 3 | Unpaced polls | 73, 105, 91 | 109 | 99.5, 98.7, 99.4 | |
| 3 | Polls 1 ms apart | 83, 75, 82 | 69 | 99.5, 99.998, 99.7 | |

The four changes of pair 1 were not timed apart end to end. [jit-warm-up.md](jit-warm-up.md) has the JIT options one by
one, and [commitment-tree.md](commitment-tree.md) the tree. Between pairs 2 and 3 the benchmark began to spread its
routers evenly over the hosts, which helps both sides of pair 3.

Pair 4 sets the baseline against 0c6affa, with 1,000,000/s as the first traffic. The machine was noisier than for pair 1,
and the baseline's benchmark still placed its routers at random.

| Version | 1,000,000/s: % in time | Then 1,200,000/s | 300,000/s as first traffic: p99.9 ms | Its host CPU s |
|---|---|---|---|---|
| Baseline | 58.3, 73.2, 55.8 | 86.7, 85.9, 79.6 | 325, 337, 294 | 112, 108, 102 |
| 0c6affa | 99.77, 99.999, 100 | 99.64, 99.72, 99.77 | 60, 23, 25 | 69, 63, 61 |

The baseline on `steady`, 20,000/s for 60 s: 100% in time with a p99.9 of 22 ms and a median of 1.6 ms. The tuned
version has 15 ms and 4.8 ms (one run each); the slower median is the price of pacing.

## From 97% to 99.99% at 1,000,000/s

Each row adds to the one before. These are single runs on a machine that lost up to 7 CPU seconds a phase to its
neighbors, so differences under a point are noise. Cells give the first phase, then the second.

| Change | % in time | How we found it |
|---|---|---|
| Before | 96.7, 91.5, 97.7 (first phases) | |
| [Held requests](overload.md) | 96.5, 99.1 | The maximum latency was three times the mean |
| 6 event loops for 8 cores | 98.3, 99.8 | Loops were 60% to 80% busy and yet lagged. We had tried 12 and never fewer |
| One end first for a middle hop, if every host is within 20 ms | 99.4, 99.1; 99.7 | 9% fewer questions in a short reset with one seed. The split at `2 * hop <= hopCount` beat its two neighbors by 2% and 6% |
| HTTP in the warm-up, a laxer release of held requests, [Reno](questioning.md) | See below | `schedstat` showed that the lagging loops had waited 80 ms for a core, and `perf` that C2 had 17% of the machine. The benchmark's first `/status` request loaded `HttpServerCodec`, which discarded every compiled pipeline |

Four variants of the result then took turns on an idle machine, four runs each:

| Variant | 1,000,000/s, first traffic | Then 1,200,000/s |
|---|---|---|
| Plain (kept) | **21.5**, 99.995, 99.998, 99.999 | 94.2, 99.88, 99.44, 99.84 |
| A saturated loop sleeps briefly every 4 ms, so that the kernel may move it | 99.999, 99.998, 99.988, 99.999 | 99.85, 98.69, 99.60, 99.84 |
| Also longer slices for a loop whose updates have waited | 99.977, 99.957, 99.937, 99.996 | 99.89, 98.55, 98.34, 99.61 |
| Also 7 loops | 99.20, 99.994, 99.86, 100 | 95.8, 96.6, 99.88, 99.94 |

The commit "Try longer slices for a lagging loop, and a periodic sleep" has the variants. The run with 21.5% had a median
of 1.1 s and less CPU time than the others, which fits a stall of the whole machine for 2.5 s. We did not find its cause.

## Roofline

A cold question needs 11 SHA-256 calls (21 blocks) and about 760 bytes through TLS and TCP. The estimate for both ends
was 4 µs. A profile of a saturated 8-core machine gave about 11.6 µs, the stream protocol included: hashing about 2 µs,
TLS and the kernel about 2 µs, and most of the rest spread thinly over dependent cache misses, in the prover's budget and
entry objects and in the verifier's tables. No frame held more than 7%. Four hosts with 1 GB of live data each do not fit
any cache, which the estimate left out.

## What we tried

| Change | Result |
|---|---|
| Prefetching the provers and queries of a whole batch before handling it | The misses moved into the prefetch loop. In `question-flood`, six phases each: 12.3 to 14.4 µs a question with it, 12.2 to 14.5 without. Removed |
| A fixed event loop for each verifier | With 250 routers on 32 loops, random placement overloads some loops, and their queues made the tail. Assigning at first use is pair 2 |
| No timer in the write path, as first designed | Wrong. At 300,000/s the hosts used 22 cores, mostly on tiny writes and wake-ups. Pacing the polls cut that by 37% and raised the median from 2.8 to 4.8 ms |
| The poll interval counted from the end of a pass | A bug: a saturated loop slept after every pass. One BGP session ran at 160,000 routes/s. It now counts from the start |
| Refusing an overloaded announcement without looking at the cache | Refusing and retrying cost more than deciding, so one late burst kept a verifier overloaded: 34% in time for one table at 500,000/s, on a busy machine. The cache is now read first |
| Slices of 0.5 ms in place of 2 ms for new updates | 97.2% against 99.6% at 1,000,000/s as first traffic, one run each. Dropped |
| 12 event loops for each host in place of 8 | 98.8%, one run. Dropped |
| Reno and 4 MiB receive buffers in place of BBR and the default | 99.6% at 1,000,000/s and 99.96% at 1,200,000/s, against 98.6% to 99.6% and 99.8%. One run. Not adopted: a fixed buffer is capped far lower on common kernels and would hurt wide-area links |
| Pools filled in advance, survivors promoted at once | The hosts' first pauses fell from 31 to 51 ms to 10 to 30 ms |
| A large young generation in the load generator | Its own pauses of up to 202 ms a phase had counted as latency. Now none |
| Shenandoah; a young generation of 1.5 GB | No pause in the first seconds, and no gain: 88.9% and 91.8%, one run each, before the changes above |
| Polls 0.5 and 0.2 ms apart in `steady` at 20,000/s | The median fell from 5 ms to 3.9 and 2.3 ms, but p99.9 was 16 and 13 ms, for 40% and 80% more CPU. Collections of 7 to 13 ms every few seconds set that tail |
| Skipping the scan for changed epochs after a ledger checkpoint | The scan then ran too rarely to be compiled, and a hub's change stalled every loop for 100 ms: p99.9 of the other traffic was 86 to 162 ms. Our first guess, slow refresh slices, was wrong. `Arrays.mismatch` brought it back to 13 ms |
| Link tokens in the benchmark | They seemed to cost a second of latency in every version. The load generator looked them up after it had fixed the start time |

## What remains

**The first half second of a reset.** Every hop is new at the start, so an update needs over 3 questions, against 1.2 on
average. The backlog from that time sets the highest rate.

**One verifier is one thread.** `single-reset` and the router interfaces are bound by it. Splitting a verifier's routes
by origin over several loops would scale, since most links belong to one origin, but it needs a route index in front of
the loops and repeats the questions about transit links. Not built. A shuffled table costs 1 to 2 µs a route, mostly in five
cache misses: the path's slot, its record, its previous route, and two links. Keeping each path's hops in its record
would save about a third by the profile, which is still short of 1,000,000/s.

**Warm verdicts** ran at 2,900,000 paths/s with the default heap options, 3,800,000 with a pre-touched heap of huge pages, and
2,000,000 with a node's options, at different times; we did not separate the options from the machine's noise. They spend about 30% on the link table and the epoch array, which miss the 1 MiB L2 cache, and 8% on the clock
read of the usability rule. Reading the clock once per batch would let a paused process give stale verdicts, so it stays.

## With relays and link tokens

The relays doubled the cost of a question. A profile of `mass-reset` at 1,000,000/s, with 22 µs a question, gave 24% to TLS and the
kernel in hosts and relays, 6% to the hosts' own encryption, 10% to the proof's hashes, 6% to the directory and 8% to the prover. The rest
was flat. Below saturation the CPU time hardly follows a change, because a loop that has less to do polls more often.

| Change | Result |
|---|---|
| The verifier no longer looks up a prover's committing host, which had cost three dependent loads | 3.8% of that profile. Not timed apart |
| Loading what all questions or answers of a message will read, one step of each chain of references in each pass | Three alternating runs. At 1,500,000/s, 18.0, 17.3, 17.4 µs a question against 19.7, 18.5, 17.8. At 1,000,000/s for 3 s, 97.3, 98.9, 97.9% in time against 95.6, 98.7, 99.5: no difference. Kept |
| The same with the entry of each question's subject | Dropped without a comparison: its time would tell a neighbor from a stranger |
| JDK 25 | 99.1% in time against 97.4%, and 2% less CPU time. One run each |
| No store of an unchanged reference in a reused result, since each costs G1 a fence | Not timed apart |

A warm verdict spends 18% on the first load of its links and 12% on their epochs. Batching those loads over several paths was not built.
