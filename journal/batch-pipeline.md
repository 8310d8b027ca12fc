# The verifier as a batch pipeline

## Problem

A sealed answer cost 16 to 19 µs, and 32 cores decided about 1,200,000 cold updates/s against a goal of 3,000,000. A waiting path was six pooled objects, and a
link's query six more, with a copy of its cache entry. The query also repeated a part of the planner: it chose the other end's question, and carried tokens for it.

## Design

- **A path is one record**, with its tokens by end. A known path is found by a hash of its raw communities, and its tokens are not parsed again.
- **A path waits on the ends of links.** An outcome wakes its own waiters, on any event loop. A waiter outlasts its deadline, so a late answer needs no further structure.
- **Only the planner asks.** A miss or a `not_provider` wakes the path, which has the tokens for the next question. Links have no owner, and nothing is copied or offered.
- **Evaluations and questions are rows of int arrays.** Sealed and live answers share one batch, one check and one writer.
- **One lock for each network's cache**, held across consecutive items, replaces 16 segments that were locked three times for a question. Readers still take none.

Two things were not built. A new epoch still scans a table's paths, and a failed link is still retried through its paths, with one question for all of them.
Permanent lists from links to paths would cost about five random writes for every new path, and the scan meets its goal.

## Result

`bench mass-reset --networks 20000 --rate 1500000,2000000,3000000 --duration 2` on 32 hardware threads of an AMD EPYC with AVX2, JDK 17, cold verifiers, sealed answers.
Commits 1307ab0 and b6fb990's verifier ran alternately, with new seeds. No verdict was wrong.

| Updates/s | Before: in time, % | µs a question | After: in time, % | µs a question |
|---|---|---|---|---|
| 1,500,000 | 73.5, 88.0, 78.9 | 18.1, 16.6, 17.8 | 98.9, 94.3, 99.5 | 13.4, 14.6, 13.2 |
| 2,000,000 | 42.8, 60.7, 47.5 | 23.8, 17.2, 19.9 | 88.3, 79.7, 91.0 | 12.5, 13.6, 12.2 |
| 3,000,000 | 9.5, 24.1, 23.7 | 32.9, 23.7, 22.8 | 42.7, 39.3, 47.4 | 14.8, 16.0, 13.7 |

**The estimate of 15% in [verifier-pipeline](verifier-pipeline.md) was wrong.** The peak rose by about half, from 1.10 to 1.32 million to 1.59 to 1.82 million.
The hosts' collections in the last phase fell from 1.2 to 2.4 s to 0.2 s.

## Roofline

On that processor, with every thread busy, the Merkle path takes 1.8 µs and the key and decryption 1.0 µs ([vector-hash](vector-hash.md)). The relay took 1.6 µs in the runs above.
These 4.4 µs leave 1.6 µs of the goal's 6 for the host's sockets and TLS, the stream protocol and the verifier. A sampled profile of a host, on a processor with AVX-512:

| Part of the host | Share, % |
|---|---|
| Reading links, planning, waking and delivering | 35 |
| Sockets, TLS, the stream protocol and the index of leaks | 26 |
| Decryption and Merkle paths | 17 |
| Storing the path and the route | 10 |
| Writing answers | 6 |
| Collection and compilation | 6 |

No method has over 5%. A cold update reads its path three times, and one read costs about what a warm verdict does.

## Variants

Commit aaf8424 (branch `pipeline-variants`) has them as `-Dthreads=N` and `-Dvariant=N`. The command is the one above with `--rate 1800000,2500000`, and the figures are of its first phase.

| Event loops of a host of 8 cores, variant | In time, % | µs a question | Outcome |
|---|---|---|---|
| 6 | 73.2, 98.4, 97.4 | 15.4, 12.2, 12.7 | Stays, although the machine is then only 81 to 84% busy |
| 8 | 68.3, 76.4, 97.8 | 15.6, 14.2, 12.2 | No gain |
| 12 | 46.7, 52.4, 46.0 | 15.6, 16.0, 16.4 | Loses |
| 8, 1: no prefetching stages | 88.8, 89.1, 96.3 | 13.4, 13.2, 12.5 | Prefetching is deleted |
| 8, 2: a new path is read before it is deferred | 81.7, 78.8, 97.6 | 14.1, 15.0, 12.1 | Chosen: skipping the read showed no gain, and delays cached paths |
| 8, 3: stages run once for a pass, not for each batch of input | 97.5, 71.2, 94.2 | 12.3, 14.9, 12.2 | No clear gain |

One variant differs by more between runs than these do from each other. So commit 5b6a480 switches prefetching every 17 ms within one process: the stages took 5.61 µs for an answer with it and
5.74 µs without, and it won 19 of 30 samples. That is 1% of a question. I had expected flat arrays to make prefetching pay.
`benchmarks/run WarmVerdict` gave 3.2 to 4.3 million paths/s with it and 3.4 to 3.8 million without, in twelve iterations each.
A hash table of one array for paths and routes was not timed by itself.

## Timing constants

Each constant of the admission was neutralized in turn, against the 16 cases of `AdmissionTest` in virtual time.

| Removed | Failing cases |
|---|---|
| The state of a slow transport, or its hysteresis | 5; 1 to 5 |
| The overload state | 5 |
| The longer target delay at low rates | 5 |
| The least delay that counts as congestion | 2 |
| The initial rate | 2 |
| The 300 ms before an overload; the shorter target delay | 0 |

The last two exist for the peak of a reset and for collections, which virtual time lacks. They were not tried on real processes, and stay. The verifier's timing constants are therefore **not halved**.

[verifier-review](verifier-review.md) has the faults that the first version of this pipeline had.
