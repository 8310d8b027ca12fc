# Performance of commit 605fa24

Superseded by [docs/reference/performance.md](../docs/reference/performance.md). Figures for one machine, of commit `605fa24` unless noted. [benchmarks.md](../docs/developer/benchmarks.md) has
the scenarios and the method. No run had a wrong verdict.

The machine is a VM with 32 cores (AMD EPYC) and JDK 17. It runs 40,000 networks on 4 hosts, 2 relays, 3 log replicas and the
load generator. Encryption, the privacy budget and proof verification are on, routes carry link tokens, answer caches are cold,
and every lab has a new seed. Scenarios ran with `--warm-up 2`. Cells list every run, and bold figures miss their goal.
"In time" means Valid or Invalid within 200 ms.

## Many routers reset

The headline is 800,000 updates/s, or 25,000 for each core, with 4,840,000 questions in 5 s. That is less than release 0.1.0
(`019f7bf`), whose hosts connect directly: relays and a second layer of encryption take about 30% of the CPU time.

`./hopproof bench mass-reset --rate 1000000,800000,600000,300000,2000000`, three labs. The goal is 99.9% in time.

| Updates/s | In time | p99.9, ms | CPU for each question, µs |
|---|---|---|---|
| 300,000 | 100%, 100%, 100% | 60, 35, 29 | 33, 32, 30 |
| 600,000 | 100%, 100%, 100% | 90, 91, 72 | 25, 24, 25 |
| 800,000 | 100%, 100%, 100% | 95, 78, 89 | 23, 23, 22 |
| 1,000,000, the first traffic | **98.4%, 96.6%, 99.1%** | 222, 239, 198 | 20, 20, 20 |
| 2,000,000 | **48.6%, 54.9%, 56.6%** | 227, 225, 224 | 20, 18, 17 |

The first second of a reset sets the limit, because nearly every hop is new then. CPU time counts hosts, relays and replicas.
The load generator took another 3.5 to 6.4% of the cores.

Earlier versions took turns with those labs, with `--link-tokens`:

| | `605fa24` | `019f7bf` | `b1c188d`, the first version |
|---|---|---|---|
| In time at 1,000,000/s | **98.4%, 96.6%, 99.1%** | 99.999%, 100%, 100% | **34.6%, 40.1%, 2.4%** |
| p99.9 at 300,000/s, ms | 60, 35, 29 | 14, 14, 12 | |

## Other load

Each cell lists the phases of one lab, each with its own cold verifiers. `019f7bf` ran afterwards on the same machine, not in turns.

| `./hopproof bench` | Goal | `605fa24` | `019f7bf` |
|---|---|---|---|
| `single-reset --variant shuffled --rate 300000` | 99.9% in time | 100%, p99.9 of 11 ms | |
| The same at 1,000,000/s | 99.9% in time | 100%, p99.9 of 35 ms | |
| The same at 2,000,000/s | 99.9% in time | 100%, **70.7%, 85.1%** | **11.0%, 13.2%, 8.8%** |
| `question-flood --rate 2500000`: questions answered | 5,000,000 in 1 s | **3.65, 3.94, 4.08 million in 2.1 s** | **4.26 million in 2.0 s**, three times |
| Its updates in time | 99.9% | **75%, 73%, 93%** | 100%, 100%, 100% |
| CPU for each of those questions | 5 µs | **16, 15, 14 µs** | |
| `steady --rate 20000 --duration 5`: p99.9, with 100% in time | 5 ms | **21, 24, 26 ms** | |
| `overload --rate 800000 --duration 3`: updates/s in time, of 2,400,000 | 640,000 | 1,207,000, 1,412,000 | |
| The same with `--variant announce` | 640,000 | 933,000, 829,000 | |
| In time in the second after those four overloads | | 99.6%, 99.6%, 97.9%, 99.5% | |
| In time from then on | 99.9% | 100% in all four | |
| `benchmarks/run WarmVerdict`: paths/s on one core, five iterations | 7,000,000 | **4,640,000 to 4,860,000** | **3,630,000 to 3,900,000** |

- In `single-reset` at 2,000,000/s the load generator sent up to 131, 78 and 227 ms late, which counts as latency. The node's own
  share of those misses is not known.
- The median of `steady` is 6 ms. A busy event loop polls once a millisecond, and a question and its answer each cross a relay.
- A warm verdict spends about 30% of its time on cache misses for its links and their epochs.

## A lost host or relay

`./hopproof bench failover`: a mass reset at 300,000/s on 8 hosts with one standby for each network. One run each.

| Variant | Other routers, in time | The lost host's routers, in time | Their outage |
|---|---|---|---|
| `kill-host` | 100% | 100% | None |
| `pause-host` | 100% | 88.6% | 600 ms |
| `kill-relay` | 100% | | |

## Router interfaces

`./hopproof bench interfaces`: a shuffled table of 1,000,000 routes, sent as fast as the node reads it. One run. The goal for one
BGP or BMP session is 1,000,000 routes/s.

| Interface | Routes/s | Latency: median, p99.9 |
|---|---|---|
| BGP | **471,000** | 97, 143 ms |
| BMP; latency is that of its 4,490 leaks | **663,000** | 61, 117 ms |
| HTTP batch | 180,000 | |
| MRT through `verify --input`, after 2.6 s of start-up | 279,000 | |

## Many leaks

`benchmarks/run LeakIndex -p request=incidents` at commit `f13480e`, three runs: 1,000,000 leaking routes are listed 2.5 to 3.4 s after the
first was announced, and `GET incidents` then takes 3 to 6 ms. While the index grows, the verifier's loop stalls for up to **114 to 184 ms**.

## Start and memory

A node of one network reports ready **10.8, 9.6 and 10.9 s** after `hopproof node` starts, warm-up included, against a goal of 5 s.
It then holds 0.9 to 1.0 GiB on this machine. The four hosts of the lab hold 12.9 GiB together, nearly all of it heap that they
touch at the start.

[critical-path.md](critical-path.md) has the profiles and each change's gain.
[performance-0.1.0.md](performance-0.1.0.md) has the figures of that release, among them `hub-change` and 100,000
networks, which were not measured again.
