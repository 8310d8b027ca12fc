# The prover's cost of a live question

## Problem

A live-only `mass-reset` cost 18 µs for each question. In a sampled profile of a host of 10,000 networks, the prover took 9% of the host's time, or about 1.2 µs, and
sending its replies 6%. So no change of the prover alone reaches 1,500,000 updates/s.

The formats fix two hashes for the tokens and two more for a peer claim, which are 30% of the prover's time. The rest is cache misses: a chain of four from the
prover to its token key and its table, and the 12 lines of the stored answer. A host of one network has only the last.

## Each change by itself

`benchmarks/run '\.AnswerBenchmark' -p distribution=uniform -p networkCount=5000` with a node's options, on a busy Zen 4. The variants ran in turn, and each
figure is the median of 100 iterations, in ns for a question.

| Variant | One thread | Four threads |
|---|---|---|
| Before | 911, 1,013, 1,067 | 1,107, 1,177, 1,218, 1,220 |
| No prefetching | 935, 1,151, 1,217 | |
| Each pass of the prefetching loads one level | 841, 912, 961 | |
| No counter of questions (a bound) | 792, 843, 982 | |
| One level in a pass, and counters for each event loop (chosen, 1f5e2273) | | 1,028, 1,028, 1,038, 1,120 |

The ranges of the single changes overlap the first row. Together they won each of these four pairs by 5 to 16%, which is about 1% of a whole question. Three earlier
pairs on the overloaded machine ranged from 964 to 3,559 ns and showed nothing.
