# The manual's other figures for 0.5.0

The manual's cases ran once each on 18e9ec5d, by `benchmarks/one-machine`, with random seeds, on a VM of 32 EPYC cores that ran nothing else. No verdict was wrong. [The manual](../docs/reference/performance.md) has the results; this entry compares them.
The earlier figures are from other VMs and days, so only large differences count.

| Case | Wait of the virtual cores, s | 0.5.0 | Earlier |
|---|---|---|---|
| `steady`, p99.9 | 33, with the next | 7.6 and 8.4 ms | 0.3.0: 5.6 to 16.9 ms |
| `live-only` at 1,000,000, 1,400,000 and 1,800,000/s | | 99.993, 88.6 and 74.6% | 0.3.0: 98.0 to 99.998% and 93.5 to 97.7% at the first two, with 19 and 16 µs a question against 15.7 and 14.7 |
| `single-reset` at 3,000,000/s | 43, with the next | 100% | 0.3.0: 96.8 and 98.9% on idle VMs |
| `question-flood` at 5,000,000/s | | 100% | 0.3.0: 79 and 85% on idle VMs |
| `hub-change`, questions at provers | 18, with the next | 0.49% | 0.3.0, between continents: 1.6% |
| BGP, BMP | | 651,000 and 774,000/s | 0.4.0: [727,000 to 1,239,000](router-loop.md#result) |
| HTTP | | 381,000/s | 0.3.0: 401,000 to 544,000 |
| MRT | | **117,000/s** | 0.3.0: 254,000 to 336,000 |
| `small-node`, BGP | 7 | 449,000/s, p99.9 of 276 ms | [Another run](router-loop.md#result) of nearly this build: 495,000/s and 199.7 ms. So the goal does not hold reliably |
| `table-flood` at ten times the capacity | 3 | 47% of the peak | [Another run](client-send-rate.md#the-goals-on-an-idle-machine): 35% |
| `large-router-bgp` | 3 | 353,000/s | Other runs of 0.5.0: 384,000 and 444,000 |

- **`verify` of an MRT file is a third as fast as in 0.4.0, and that is not fixed.** With 290,000 routes (`bench interfaces --networks 10000 --hosts 2 --seed 77`, 32 idle cores, one run each), 0.4.0 did 283,000 routes/s and 0.5.0 94,000.
  HTTP had 265,000 and 308,000 there, so it has no such loss. The host used 2.4 CPU seconds in MRT's 3.1 s, which points to the command or its waits. It keeps 8 batches in flight, and halves a batch that takes over 30 ms,
  which the longer pauses between polls may now cause. A target of 70 ms gave only 122,000/s, so that is not the whole cause. The benchmark starts the command without the launcher, so its options are no cause.
- **Live questions cost less, but no more of them are in time** at 1,400,000/s.
- After the hub's change, 74% of the affected updates were decided, with a p99.9 of 28 ms. So the others were not late. Their reasons were not listed.
