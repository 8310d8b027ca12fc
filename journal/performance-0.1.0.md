# Performance of release 0.1.0 (019f7bf)

Figures for one machine. [scale.md](../docs/reference/scale.md) has those for many, and [benchmarks.md](../docs/developer/benchmarks.md) the scenarios and the
method. No run had a wrong verdict.

The machine is a VM with 32 cores (AMD EPYC), 128 GiB and JDK 17. It runs 40,000 networks on 4 hosts, 3 log replicas and the
load generator. TLS, the privacy budget and proof verification are on, answer caches are cold, and every run has a new seed.
Other tenants share the hardware, so cells list each run. The scenario tables are of commit `e146538`, and the later sections of
`8127c0f`, which changed only the refresh of watched routes. Figures marked (a) are of builds up to `0c6affa`, before refused
routes were postponed. "In time" means Valid or Invalid within 200 ms.

## Session resets

| `./hopproof bench` | Target | Without link tokens | With `--link-tokens` |
|---|---|---|---|
| `mass-reset --rate 1000000`, first traffic | 99.9% in time | 99.998%, 100%, 100% | 100%, 100%, 100% |
| Its p99.9 | | 149, 110, 110 ms | 110, 96, 115 ms |
| `mass-reset --rate 300000`, second phase | p99.9 of 50 ms | 26, 22, 24 ms | 17, 18, 16 ms |
| `single-reset --rate 300000`, shuffled, first traffic | p99.9 of 50 ms | 29, 25, 24 ms | 20, 40, 28 ms |
| The same, grouped by path | p99.9 of 50 ms | 12, 13, 11 ms | 13, 11, 13 ms |
| `single-reset --rate 1000000`, grouped | 99.9% in time | 100%, 100%, 100% | 100%, **50.1%**, 100% |
| The same, shuffled | 99.9% in time | **42.4%, 59.5%**, 99.96% | **28.4%, 23.6%, 10.6%** |
| `reset-failure`, 8 hosts: paths that avoid the lost hosts | p99.9 of 200 ms | 32, 29, 39 ms | 41, 23, 34 ms |
| The other paths | A result in 200 ms | 99.98%, 99.999%, 100% | 99.999%, 99.997%, 99.97% |

Bold figures miss their target.

The headline is **1,000,000 updates/s**, or 31,250 for each core. That run has 250 routers, 1.15 new hops per update and
6,050,000 distinct questions in 5 s. With `--rate 1000000,1200000`, 99.6% to 99.8% of the second phase are in time (a). Of 13 runs at 1,000,000/s with this
configuration on idle machines, seven of them (a), two missed: 99.77%, and 21.5% in a run with a stall of 2.5 s whose cause is not known.

One verifier runs on one thread, which a shuffled table keeps busy for 1 to 2 µs a route, mostly in cache misses. Past that
rate its results are late.

| Against the tag `baseline`, alternating, first traffic | Baseline | `0c6affa` |
|---|---|---|
| In time at 1,000,000/s | 58.3%, 73.2%, 55.8% | 99.77%, 99.999%, 100% |
| p99.9 at 300,000/s | 325, 337, 294 ms | **60**, 23, 25 ms |
| Host CPU at 300,000/s for 5 s | 112, 108, 102 s | 69, 63, 61 s |

[journal/critical-path.md](critical-path.md) has the gain of each change.

## Other load

| `./hopproof bench` | Target | Without link tokens | With `--link-tokens` |
|---|---|---|---|
| `steady --rate 20000 --duration 10` | p99.9 of 10 ms | **17.1, 17.5, 16.8 ms** | 9.7, **13.5, 11.8 ms** |
| `steady --rate 100000 --duration 10` | p99.9 of 10 ms | **15.7, 16.9, 14.7 ms** | **11.7, 12.2, 11.3 ms** |
| `question-flood`: 4,270,000 questions | 5,000,000 in 2 s | **2.03, 2.10, 2.09 s** | **2.01, 2.02, 2.01 s** |
| CPU for each of those questions | 6 µs | **11.6, 11.7, 11.6 µs** | **10.6, 10.9, 11.0 µs** |
| `question-flood --variant hot-network`: questions in 2.1 s, half to one network | | 4.2, 3.3, 3.7 million | 4.9, 4.8, 4.6 million |
| `overload`: updates/s in time, of 3,000,000 offered | 800,000 | 1,134,000, 1,305,000, 1,284,000 | **485,000, 339,000, 442,000** |
| `overload --variant announce` | 800,000 | 937,000, 1,181,000, 1,103,000 | **157,000, 141,000, 527,000** |
| In time from 1 s after either overload | 99.9% | 100% in all six | **99.6%** once, 100% in five |

- `steady` decides 100% in time, also for 60 s (a). Its tail is garbage collections of 7 to 13 ms, the 1 ms between polls and,
  without tokens, the ledger's `fdatasync`.
- A question costs 1.1 µs of SHA-256 at this processor's rate. Most of the rest is cache misses, in no single function, and
  the stream protocol. With `--questioning both-ends`, which offers 5,000,000 questions, 4,500,000 to 4,800,000 were
  answered in 2.1 s.
- With link tokens, the load generator cannot send 3,000,000 updates/s beside the hosts. In a further run, which decided only
  57,000/s in time, its threads fell 0.5 to 1.8 s behind, and that counts as latency. The nodes' own share of this miss is not known.
- An overload of 15,000,000 watched routes raised the hosts' memory from 12.7 to 12.9 GiB (a).

`benchmarks/run WarmVerdict -f 3` gives **2,000,000 paths/s** on one core (1,600,000 to 2,300,000), against a target of
7,000,000. The link table and the epochs miss the L2 cache, and every verdict reads the clock.

## A hub's policy change

`./hopproof bench hub-change --variant V`: 5,001,000 watched routes on 1,000 verifiers, under 20,000 updates/s. One run each,
without link tokens. No verdict was stale or mixed two epochs.

| Variant | Affected routes | Last one updated after | p99.9 of other traffic: before, during | Peak questions/s at the hub |
|---|---|---|---|---|
| `most-customers` | 1,102,764 | 1.4 s | 13.0, 12.8 ms | 28,000 |
| Its control, which refreshes at once | 1,102,764 | 1.5 s | 13.6 ms during | 26,600 |
| `most-peers` | 686,952 | 1.3 s | 14.2, 15.6 ms | 12,300 |
| `every-second` | 1,467,003 | 1.9 s | 12.7, 16.6 ms | 31,500 |

With 1,000 verifiers the control's peak is no higher, so this run does not show a gain from spreading the refreshes.

## Router interfaces

`./hopproof bench interfaces`: a shuffled table of 1,000,000 routes, without link tokens. The target is 300,000 routes/s.

| Interface | Routes/s |
|---|---|
| BGP, with the verdicts returned | **281,000, 280,000**, 319,000 |
| BMP | **299,000**, 305,000, 323,000 |
| HTTP batch | 336,000, 332,000, 328,000 |
| MRT through `verify --input`, after 1.8 s of start-up | **298,000**, 360,000, **283,000** |

BGP and BMP are parsed on the verifier's one thread.

## Start, commit and memory

One run each.

| | 40,000 networks | 100,000 networks |
|---|---|---|
| `lab up --networks N`, warm-up included | 40 s | 118 s |
| Resident memory of all processes | 13.7 GiB | 25.9 GiB |
| `lab restart` of a host with a quarter of the networks | 27 s | 89 s |
| `policy set` for a stub or a hub, three times each | 2.0 to 2.5 s | 1.9 to 2.4 s |
| `policy show`, which is the command's start-up | 1.8 to 2.4 s | 1.8 to 2.2 s |

`./hopproof bench log` gives 4.9 ms for one commit to the log and 1.6 s for a leader failover (a).

A verifier with a full table holds about 43,000 answers in a table of 6 MiB. A watched route of that table takes 47 bytes, by
heap histograms of its host and of the other three during `single-reset --rate 40000` (a).
