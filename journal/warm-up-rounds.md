# Warming up a host on a private federation

A reset may be a host's first traffic, and interpreted code cannot meet the deadline at 300,000 updates/s. Loading the real
host would fill its caches and spend other networks' budgets, so the daemon loads a second, private host in the same JVM.
The compiled code is shared and nothing else is.

All figures: 2,000 networks on 2 hosts, JDK 17, `replay` of a 4 s mass reset at 300,000/s, on 32 cores that other builds
kept at a load average of 50 to 120. The compiler counts are the more reliable ones; the latencies need a quiet machine.

## One federation was not enough

The first version loaded one federation with regular routes until the compiler went quiet. `-Xlog:jit+compilation` then
showed real traffic discarding the compiled hot path within its first half second. The compiler leaves out branches that
it has not seen taken, and several ran only before profiling began or never: opening a session, a TLS handshake, growing
an array, a path of more than 8 hops, a link becoming public.

Now each round of a second has a new federation, new connections, a policy change and a few irregular routes.

| Warm-up | C2 methods discarded during the reset | C2 compilations |
|---|---|---|
| One federation, until quiet (5.5 s) | at least 70 | 365 |
| Rounds (6 s) | 35 | 190 |

Many of the rest are in the paths for timeouts and failed hosts, which the warm-up does not take, and in Netty's queues.

## Gain

Share decided within 200 ms as the first traffic after a restart, with link tokens, alternating:

| Load average | No warm-up | Rounds |
|---|---|---|
| 53, 55 | 67.1% | 99.99% |
| 53, 80 | 54.4% | 63.7% |
| 94, 102 | 47.4% | 1.4% (median 1.3 s; cause not found) |

Only the first pair ran under similar, moderate load, so this does not establish the gain. The limit is wall time, so a
starved machine gets a partial warm-up.

Without tokens, the first reset on a new lab still lost its first 1.5 s to `timeout` and `unreachable`. A second reset on
other, cold verifiers lost nothing. The budget ledger's first writes are the suspect; this was not confirmed. A later
profile blamed the first HTTP request; see [critical-path.md](critical-path.md).
