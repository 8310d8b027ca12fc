# Latency under a steady load, and one router at 3,000,000 updates/s

## Steady load

The goal for `steady` is a p99.9 of 5 ms, and it was 9 to 28 ms. Safepoint logs of one host on 8 shared cores showed two causes.

| Cause | Change | Alone, at 5,000 to 10,000 updates/s |
|---|---|---|
| The first collection after the warm-up took 48 to 63 ms | A concurrent collection ends the warm-up | p99.9 of the first phase: 65.5 ms before, 8.3 ms after |
| Each of five event loops on an update's way slept between polls | No pacing at all | Median 1.8 to 1.1 ms, and 40% less CPU time |
| | Pacing only while a loop is busy for a quarter of the time (chosen) | Median 1.8 to 1.2 ms, and 25% less CPU time |

I had expected pacing to save CPU time at every load. On a lightly loaded VM its timer costs more than the wake-ups that it avoids.
A full collection was not tried, since its pause on a large host could exceed the 600 ms after which routers fail over.

Both changes and the warm-up's spikes together, at `38812eb`, with `bench steady --rate 20000,20000,20000 --duration 4` on 32 idle cores, one lab each:

| | Median, ms | p99.9, ms | Hosts' collections, ms |
|---|---|---|---|
| Without | 1.86 in each phase | 12.2, 17.5, 8.7 | 17, 41, 18 |
| With | 1.43, 1.46, 1.46 | 7.2, 6.0, 5.8 | None |

The figures include up to 1 ms in the load generator, which sends once in that time. The hosts still compiled for 0.7 to 1.5 s in each phase; whether that sets the remaining tail is unknown.

## The remaining tail

An update costs about 300 µs of CPU time at this rate, mostly for wake-ups, and six or more threads wake on its way. In a trace of two hosts over 15 s, only two passes of
their event loops took over 2 ms of CPU time, and they had no collection. A relay's collection takes 2 to 3 ms.
The rest appears to be the wait of a woken virtual CPU for its host: a C program's chain of 8 sleeping threads had a p99.9 of 1.4 and 4.0 ms on the otherwise idle VM of these runs.

`bench steady --networks 4000 --hosts 4 --rate 20000,20000 --duration 4` at `5641f856`, one lab each. The stolen time hides any gain, so none was kept.

| Variant | p99.9, ms | Stolen, % | Hosts' CPU s |
|---|---|---|---|
| Unchanged | 45, 23 | 29, 35 | 22, 22 |
| `--send-interval 0.1` | 38, 21 | 36, 40 | 21, 22 |
| No pacing | 8.3, 22 | 0, 12 | 18, 18 |
| No pacing, and 100 µs of busy polling | 22, 11 | 28, 17 | 33, 32 |
| `AlwaysPreTouch` | 18, 17 | 32, 15 | 22, 19 |
| All but the busy polling | 16, 11 | 24, 22 | 24, 23 |

The relays and the generator were [still compiling](jit-warm-up.md#with-the-verifier-on-flat-arrays) in a first phase. With that reduced (`af4ede20`), 10,000 networks and no stolen time,
three phases had a p99.9 of 8.2, 5.8 and 5.8 ms.

I then suspected pacing, because a stall starts it. With 4,000 networks and no stolen time (`9abe4d9d`, one lab each), the p99.9 was 8.8, 5.5 and 5.7 ms unchanged, and 8.0, 6.3 and 5.6 ms
with pacing only after 10 ms of work above 35% of the time. Adding `--send-interval 0.25` cut the median from 1.2 to 0.8 ms, and left 7.9, 5.1 and 5.7 ms. Neither was kept.
The hosts still compile for 1.5 to 2.6 s in the first phase. The cause of the later phases' tail is not established.

## One router

`single-reset` refused updates at latencies under 80 ms. With both halves of each token, the client's queue of 8 MiB held 33 ms of one session, and a host of
8 cores decrypted all sessions on one thread. The queue now has 64 MiB and such a host three threads; the two were not timed apart.

| `single-reset --variant shuffled`, one lab each | 2,000,000/s | 3,000,000/s |
|---|---|---|
| Before (`fc410bc`) | 94.9%, 100% | 71.9%, 74.1% |
| After | 99.96%, 100% | 79.7%, 99.86% |

A thread of `replay` spends about 1.4 µs on an update, so a session now carries 750,000 a second in place of 1,000,000. A file of 1,000,000 routes at
3,000,000/s then had all in time at `38812eb`, with a p99.9 of 67 ms (one run). Over half of the node's time is now the verifier's, which looks up and evaluates
a known path again for each route.

With the verifier on flat arrays (`af4ede20`), `benchmarks/replay-table` had all of three tables in time on 32 Zen 3 cores, with a p99.9 of 123, 144 and 147 ms.
A table lasts 333 ms, and the backlog grows throughout.
