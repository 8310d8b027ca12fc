# The verifier's cache misses in a reset

## Problem and roofline

In `mass-reset` at 1,000,000/s the verifier had 43% of the hosts' CPU time, about 8 µs an update, while a warm verdict takes 0.2 µs. The
profile was flat. Counted from the code, an update with 1.2 questions touches about 75 cache lines that have left the L2 cache: links, directory
columns, pooled objects and the watched route, once on arrival and once for the answer. That is 110 ns a line. Even in a tight loop of independent
loads a miss cost 65 to 90 ns on this virtual machine, so overlapping helps little and only fewer lines would. With about 20 lines the verifier would need 2 µs.

## Results

`./hopproof bench mass-reset --rate 1000000,1500000 --duration 3 --warm-up 2`, 32 cores, three alternating runs, no wrong verdict. "After" has the
batch prefetch, flatter queries, the reference tables below and the [shorter queue](overload.md#a-shorter-queue-at-the-provers). They were not timed apart in a lab.

| | 5bccb7b | After |
|---|---|---|
| In time at 1,000,000/s | 91.0, 99.66, 99.17% | 99.42, 98.79, 99.84% |
| In time at 1,500,000/s | 1,080,000, 1,175,000, 1,108,000/s | 1,280,000, 1,223,000, 1,322,000/s |
| CPU for each question there | 18.4, 17.0, 17.5 µs | 16.5, 17.2, 16.0 µs |

Single changes were compared in a trial, not kept, that ran the stream sessions and the verifier with a simulated transport and no hashing. All
variants ran side by side, twice. Differences under 6% are noise.

| Variant | ns an update | Outcome |
|---|---|---|
| "After" | 6,271, 6,208 | |
| With watched paths in pages | 5,870, 6,655 | No difference. Kept, because growth no longer copies a table's records |
| Also one cache line for an ASN's index, a column of roots, and tokens matched without branches | 6,304, 6,491 | No difference. Kept |
| That, without the prefetch of 32 updates | 7,003, 6,577 | The prefetch gains 1 to 10%, all of it on arrival |
| That, with references in the pooled objects again | 6,170, 6,494 | No difference, also in pause time. The tables were removed; b949c1a has them |
| That, with the JVM's default inlining limits | 6,028, 6,168 | About 5% less. Not adopted: the warm-up was not timed with it |
| That, with default inlining and trap limits | 5,668, 5,986 | About 9% less. Not adopted: see [jit-warm-up.md](jit-warm-up.md) |

The wrong guess was that cards dirtied by pooled objects made the pauses of 25 ms. The collector's CPU time explains about 10 ms of a pause.

## Warm verdicts

The batch prefetch made them slower: 2.5, 3.4 and 3.9 million a second against 4.5, 2.9 and 4.3 in alternating runs, of which only the first and
last of the six were undisturbed. It is now used only while requests wait for answers. OpenBGPD 8.8's plaintext check did 5.1, 5.8 and 9.1 million on the same
table, right after those three runs. It reads one record for each AS, and cites nothing.

## One table at 2,000,000/s

The load generator is the limit of `single-reset`. Its one thread for the router needed 0.51 µs an update and sent 125 to 272 ms late, which was nearly the
whole p99.9 of 129 to 277 ms. The node's six loops were 78% busy. A quarter of that thread is checks and records, and a quarter TLS and the kernel.
