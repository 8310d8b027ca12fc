# What the fixes of 0.4.0 cost

Release 0.3.0 (72a28ff1) against 40dc0639, which has the fixes on the verdict path. Three alternating runs each of
`./hopproof bench mass-reset --rate 300000 --duration 3` and `./hopproof bench log`, on an otherwise idle virtual machine with 32 cores (AMD EPYC).
Each lab had 40,000 networks, cold verifiers, sealed answers and link tokens, and sent about 1,445,000 questions. No verdict was wrong.

| Figure | 0.3.0 | With the fixes |
|---|---|---|
| Decided in 200 ms | 100%, 100%, 100% | 100%, 100%, 100% |
| p99.9, ms | 33.5, 13.4, 11.8 | **115.7, 92.7, 112.6** |
| CPU for each update, µs | 40.1, 37.9, 37.5 | 40.5, 40.7, 39.5 |
| One commit to the log, ms | 5.2, 4.6, 3.9 | 3.6, 3.7, 3.9 |
| Syncs a second | 2,695, 3,117, 2,421 | 3,071, 2,995, 2,249 |
| Failover of the log, ms | 1,567, 1,593, 1,778 | 1,608, 1,622, 1,461 |

The median CPU time rose by 7%, and the tail by about 100 ms. The fixes were measured only together, so the one that causes the tail is not known.
[The warm-up discarded compiled code](bug-warm-up-discards-compiled-code.md) in that build. The log's figures did not change beyond their spread. A host's own work for a policy change was not measured.

## With the in-sync set

Release 0.3.0 against 8869f64b, by the same method, with `./hopproof bench failover --variant kill-host` as the second scenario: 40,000 networks with one standby each, at 300,000 updates/s.
Every run decided 100% in 200 ms, and no verdict was wrong.

| Scenario | Figure | 0.3.0 | 8869f64b |
|---|---|---|---|
| `mass-reset` | p99.9, ms | 20.6, 13.6, 15.0 | **113.7, 140.3, 114.7** |
| | CPU for each update, µs | 39.4, 38.1, 37.9 | 41.5, 40.9, 41.0 |
| `failover` | p99.9 of the lost host's routers, ms | 60.7, 63.7, 73.7 | 74.2, 73.2, 76.8 |
| | p99.9 of the other routers, ms | 16.6, 16.3, 17.9 | **76.3, 97.3, 64.8** |
| | CPU for each update, µs | 35.9, 38.0, 41.2 | **53.6, 53.7, 49.3** |
| | CPU of the log's replicas, s | 0.8, 0.8, 1.1 | **7.8, 9.3, 6.9** |
| | The lab's start, s | 78, 76, 77 | 99, 95, 96 |

The log's extra work in a failover fits the [exclusions](in-sync-set.md) of the lost host, four commands for each network. No run isolates that change.

## With the warm-up's compiled code kept

Release 0.3.0 against abc5e1fe, by the same method, in `mass-reset`. Every run decided 100% in 200 ms, and no verdict was wrong.

| Figure | 0.3.0 | abc5e1fe |
|---|---|---|
| p99.9, ms | 13.7, 15.9, 13.3 | **70.7, 69.1, 82.4** |
| CPU for each update, µs | 37.4, 36.7, 37.7 | 39.7, 39.0, 41.2 |

The cause of the remaining 55 ms is not known.

## With the route comparison and the refund

Release 0.3.0 against cd0233c6, by the same method, in `mass-reset`. Every run decided 100% in 200 ms, and no verdict was wrong.

| Figure | 0.3.0 | cd0233c6 |
|---|---|---|
| p99.9, ms | 17.8, 14.6, 19.2 | **70.1, 64.3, 73.7** |
| CPU for each update, µs | 38.4, 37.5, 37.8 | 39.0, 37.7, 39.3 |

The fixes since abc5e1fe added no cost that this scenario shows. It has no standbys, so it measures no refund.
