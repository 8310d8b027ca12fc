# Where a host's time goes, and the verifier's remaining misses

## Profile

async-profiler in the host of `mass-reset --networks 12000 --hosts 1 --relays 1 --rate 700000,700000`, second phase, on 10 EPYC cores of a busy machine, JDK 17. The build had the new
[compiler options](compiler-options.md) and the first change below, and neither the longer poll interval nor reports. The samples sum to 6.36 µs a question, and the meter showed 6.64. An update had 1.24 questions.

| Part | ns a question |
|---|---|
| Verifier: reading links, planning and asking | 1,045 |
| Storing the path and the route | 624 |
| Prefetching links and the directory | 546 |
| Waking, deciding and delivering | 552 |
| Hashing and queueing the update, writing the answer, and the rest | 602 |
| **The verifier's bookkeeping** | **3,369** |
| Deriving ids, decrypting and checking | 686 |
| Links to the relay: TLS, system calls, frames | 724 |
| Streams: on the verifier's loops, and on their own | 513, 422 |
| Polling and sleeping | 142 |
| Collection, compilation | 183, 109 |
| Leaks, the mirror of the log, all other threads | 85, 82, 48 |

**The bookkeeping is over half of a host, and misses its goal of 1.3 µs.** It is above the 2.4 µs of [verifier-instructions.md](verifier-instructions.md), which was another lab on a faster processor.
Each loop here served 25 routers, against about 14 with 40,000 networks, and a router's own objects are cold at each turn.

## Changes

A throwaway harness ran the real verifier with stubs for the cryptography: 40,000 networks, 14 routers with 20,000 routes each, rounds of 280 updates, and a copy of 256 KB to 1 MB between rounds to empty the core's cache.
Each version had its own class loader, and they alternated every 100 rounds on each thread. A ratio is the median of 7 to 11 runs, of thread CPU time, with the old code as 1 (2,300 to 2,800 ns an update, of which about 300 are the harness).
All versions ran with the new compiler options, and computed a leaf's position from its rank without the former table, so that change is not timed.

| Change, including those above it | Time | Range |
|---|---|---|
| `PathPrefetcher` finds the links without an answer, and prefetches the directory's entries of both ends. Before, only the origin's were | 0.99, 1.00, 1.00 | 0.94 to 1.08 |
| The loops that prefetch path slots and answered links only load; their addresses are computed first | 0.96, 0.94 | 0.91 to 1.08 |
| The free evaluations and questions that a batch will take are prefetched, and woken evaluations have a loop of their own | **0.92** | 0.91 to 0.97 |

That is about 0.2 µs an update, or 2% of the whole system. **The labs on 32 cores were too noisy to show it.**

I expected 14% from the first row. Its profile lost the 350 ns of stalls that it aimed at, and gained them again in the second probe of each link and in the new loops. It stays because the third row needs its count of missing links.

## What stands in the way

In the harness, about 700 ns of an update are waits for memory that overlap already. The rest is instructions, in no method above 5%.

| Idea, not built | Why not | Estimated gain, ns an update |
|---|---|---|
| Pages outside the young generation | A phase without a collection was no faster ([compiler-options.md](compiler-options.md#options)). An update still allocates 680 bytes | At most 230 |
| Parsing all tokens in the pass that hashes them, with a record of 200 bytes in place of 310 | A route on a known path, which is most of a real table, would pay about 80 ns more | 130 |
| One counter for all own policies of a host | Each router's turn asks its prover for the commitment, through about eight cold objects. Every change in the prover would have to raise the counter | 130 in the lab |
| Link entries of 16 bytes | As in [verifier-instructions.md](verifier-instructions.md#what-stands-in-the-way) | 100 to 200 |

Together they would save about a fifth of the bookkeeping. The goal needs three fifths, and so one pass for the usual path that repeats the planner's rules.

A leaked path spent about 2 µs in the stream that listed its leaking hops, by the profile. That is now an array; the change was not timed.
