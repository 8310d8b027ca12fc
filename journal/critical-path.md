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
PAIR4

The four changes of pair 1 were not timed apart end to end. [jit-warm-up.md](jit-warm-up.md) has the JIT options one by
one, and [commitment-tree.md](commitment-tree.md) the tree. Between pairs 2 and 3 the benchmark began to spread its
routers evenly over the hosts, which helps both sides of pair 3 and the newer side of pair 4.

## Roofline

A cold question needs 11 SHA-256 calls (21 blocks) and about 760 bytes through TLS and TCP. The estimate for both ends
was 4 µs. A profile of a saturated 8-core machine gave about 11.6 µs, the stream protocol included: hashing about 2 µs,
TLS and the kernel about 2 µs, and most of the rest spread thinly over dependent cache misses, in the prover's budget and
entry objects and in the verifier's tables. No frame held more than 7%. Four hosts with 1 GB of live data each do not fit
any cache, which the estimate left out.

## What we tried

| Change | Result |
|---|---|
| Prefetching the provers and queries of a whole batch before handling it | The misses moved into the prefetch loop. No gain beyond the noise between pairs 1 and 2; never timed alone. Kept, and a candidate for removal |
| A fixed event loop for each verifier | With 250 routers on 32 loops, random placement overloads some loops, and their queues made the tail. Assigning at first use is pair 2 |
| No timer in the write path, as first designed | Wrong. At 300,000/s the hosts used 22 cores, mostly on tiny writes and wake-ups. Pacing the polls cut that by 37% and raised the median from 2.8 to 4.8 ms |
| The poll interval counted from the end of a pass | A bug: a saturated loop slept after every pass. One BGP session ran at 160,000 routes/s. It now counts from the start |
| Refusing an overloaded announcement without looking at the cache | Refusing and retrying cost more than deciding, so one late burst kept a verifier overloaded: 34% in time for one table at 500,000/s, on a busy machine. The cache is now read first |
| Slices of 0.5 ms in place of 2 ms for new updates | 97.2% against 99.6% at 1,000,000/s as first traffic, one run each. Dropped |
| 12 event loops for each host in place of 8 | 98.8%, one run. Dropped |
| Reno and 4 MiB receive buffers in place of BBR and the default | 99.6% at 1,000,000/s and 99.96% at 1,200,000/s, against 98.6% to 99.6% and 99.8%. One run. Not adopted: a fixed buffer is capped far lower on common kernels and would hurt wide-area links |
| Pools filled in advance, survivors promoted at once | The hosts' first pauses fell from 31 to 51 ms to 10 to 30 ms |
| A large young generation in the load generator | Its own pauses of up to 202 ms a phase had counted as latency. Now none |

## What remains

**The first half second of a reset.** At 1,000,000/s the mean latency is about 110 ms in the first 250 ms and under 12 ms
after the first second. Every hop is new at the start, so demand is well above the average of 1.26 questions an update,
and it is worse when the reset is the host's first traffic. Nearly all misses fall there. We did not find the whole
first-traffic cost: compilation and collection are now small, and we suspect first touches of socket and direct memory.

**One verifier is one thread.** `single-reset` and the router interfaces are bound by it. Splitting a verifier's routes
by origin over several loops would scale, since most links belong to one origin, but it needs a route index in front of
the loops and repeats the questions about transit links. Not built.

**Warm verdicts** spend about 30% on the link table and the epoch array, which miss the 1 MiB L2 cache, and 8% on the clock
read of the usability rule. Reading the clock once per batch would let a paused process give stale verdicts, so it stays.
