# Performance of 0.3.0 against earlier versions

[performance.md](../docs/reference/performance.md) has the machine, the method and the other figures of `6fb0fee`. Cells list every run, and bold figures miss their goal.

## `6fb0fee` against 0.2.0 and the first version

`./hopproof bench mass-reset --rate 1400000,1700000,2000000,3000000 --duration 3`, three alternating labs each, with no wrong verdict. The VM's CPUs waited 6, 1 and 3 s
for their host in the labs of `6fb0fee`, and 13, 2 and 1 s in those of `d5cba5a`. In both comparisons the older commit had the first lab on the fresh VM, which favors `6fb0fee`.

| Updates/s | `6fb0fee`: in time, % | µs a question | `d5cba5a`: in time, % | p99.9, ms | µs a question |
|---|---|---|---|---|---|
| 1,400,000 | 99.956, 100, 99.999 | 13.5, 13.2, 13.6 | 81.7, 90.1, 93.3 | 261, 235, 237 | 17.9, 17.1, 16.5 |
| 1,700,000 | 99.989, 100, 100 | 12.4, 12.1, 12.1 | 66.5, 75.9, 85.1 | 239, 232, 214 | 18.1, 16.9, 15.3 |
| 2,000,000 | 89.9, 97.4, 95.0 | 12.0, 11.8, 12.0 | 53.2, 65.4, 63.2 | 241, 225, 216 | 19.0, 16.3, 16.5 |
| 3,000,000 | 5.6, 49.3, 53.1 | 17.9, 12.9, 12.6 | 26.4, 31.3, 34.4 | 241, 242, 229 | 22.0, 19.5, 18.3 |

The first lab of `6fb0fee` collapsed at 3,000,000/s and decided less than 0.2.0, and its p99.9 at that rate is higher in every pair.
The one lab on JDK 25 collapsed too (15.5%, p99.9 of 1,139 ms), although it was the fifth lab on its VM. Memory was not recorded, so these runs do not test the cause inferred in the next section.

`b1c188d` ran `mass-reset --link-tokens --rate 1000000 --duration 3`, alternating with the live-only labs of `6fb0fee`, with no wrong verdict.

| 1,000,000 updates/s | In time, % | p99.9, ms | µs a question | Wait for the host, s |
|---|---|---|---|---|
| `6fb0fee`, live only | 98.0, 99.998, 99.954 | 208, 154, 162 | 19.4, 19.2, 18.9 | 48, 1, 2 |
| `b1c188d` | 0, 13.9, 0.6 | 1,993, 1,280, 1,712 | 30.1, 19.0, 18.9 | 55, 2, 1 |

## The batch pipeline against 0.2.0 and the first version

`./hopproof bench mass-reset --rate 1400000,1700000,2000000,3000000 --duration 3`, three alternating labs each, with no wrong verdict. The VM's CPUs waited 77, 19 and 1 s
for their host in the labs of `3e015ca`, and 126, 106 and 46 s in those of `d5cba5a`, which favors the former.

| Updates/s | `3e015ca`: in time, % | µs a question | `d5cba5a`: in time, % | µs a question |
|---|---|---|---|---|
| 1,400,000 | 98.8, 99.986, 100 | 13.7, 13.3, 13.4 | 52.0, 46.7, 79.7 | 22.3, 24.8, 18.0 |
| 1,700,000 | 99.5, 99.1, 99.7 | 12.5, 12.5, 12.2 | 39.6, 0, 75.0 | 22.8, 29.7, 15.4 |
| 2,000,000 | 35.6, 54.5, 96.6 | 19.6, 14.7, 11.9 | 34.5, 26.2, 48.8 | 23.0, 22.3, 19.5 |
| 3,000,000 | 4.5, 20.7, 50.2 | 18.5, 13.7, 12.3 | 15.0, 6.8, 28.8 | 28.3, 30.2, 19.6 |

Two labs of `3e015ca` fell far below their peak in the last two phases.
A trial at `72a28ff` ran the same command in three alternating labs each, with the shipped options and with `-Xms6g -Xmx6g -XX:+AlwaysPreTouch` for all daemons. It did not print the counts of wrong verdicts.

| Updates/s | Shipped: in time, % | Pre-touched: in time, % |
|---|---|---|
| 1,400,000 | 99.963, 99.585, 99.916 | 99.2, 100, 100 |
| 1,700,000 | 97.6, 99.976, 100 | 99.6, 100, 100 |
| 2,000,000 | 54.6, 97.8, 97.9 | 93.9, 99.3, 98.7 |
| 3,000,000 | 4.1, 51.3, 53.1 | 30.3, 56.0, 44.2 |

Only the first lab on the fresh VM collapsed. Its CPUs waited 20 s for their host, against 3 s in the next lab and under 1 s in the rest. Its hosts had faulted in 10.1 GiB, against 12.8 in the later labs.
They grew by 2.4 and 3.3 GiB in the two collapsed phases, and collected garbage for 845 and 1,110 ms, against at most 245 and 435.
The later labs with the shipped options grew as much in the last phase without a collapse, so the inferred cause is the first touch of memory that the hypervisor has not yet backed.
The options stay, since pre-touching doubles the hosts' resident memory.

`b1c188d` ran `mass-reset --link-tokens --rate 1000000 --duration 3`, alternating with the live-only labs of `3e015ca`. It decided 0, 20.5 and 4.4% in time, against 99.5, 99.984 and 99.0%.

## `896ac7d`, before the pipeline, against 0.2.0

`./hopproof bench mass-reset --rate 1200000,1400000,3000000 --duration 3`, three alternating labs each, with no wrong verdict.
The first pair ran on a contended VM: its CPUs waited 17 s (`896ac7d`) and 38 s (`d5cba5a`) for their host, and under 3 s in the other runs.

| Phase | `896ac7d` | `d5cba5a` |
|---|---|---|
| 1,200,000/s, in time | **93.646%**, 99.978%, 100% | **70.486%, 98.160%, 99.521%** |
| Its p99.9, ms | **226**, 159, 158 | **264, 210**, 198 |
| Its CPU for each question, µs | 19.0, 17.1, 16.3 | 21.2, 17.8, 17.2 |
| 1,400,000/s, in time | **84.0%, 97.5%, 97.8%** | **66.2%, 87.7%, 96.0%** |
| Its CPU for each question, µs | 18.8, 16.3, 16.0 | 20.6, 17.3, 16.2 |
| 3,000,000/s, updates/s in time | **223,000, 597,000, 800,000** | **480,000, 905,000, 1,004,000** |
| Its CPU for each question, µs | 50.9, 24.8, 21.1 | 29.8, 20.0, 18.7 |

`896ac7d` decides more in time near capacity in every pair, though its CPU time for each question is only 1 to 6% lower in the uncontended pairs.
At 3,000,000/s it decides less than 0.2.0 in every pair. These runs were not profiled.

## `896ac7d` against the first version

`./hopproof bench mass-reset --rate 1000000 --duration 3`, with `--link-tokens` for `b1c188d`. Three alternating labs each, on a heavily contended VM, with no wrong verdict.

| Figure | `896ac7d` | `b1c188d` |
|---|---|---|
| In time | **90.0%, 68.4%**, 100% | **0%, 0%, 9.3%** |
| p99.9, ms | **350, 373**, 131 | **3,279, 2,966, 1,354** |
| CPU for each question, µs | 19.6, 25.8, 17.2 | 30.0, 31.8, 21.1 |
| Time that the VM's CPUs waited for their host, s | 2,445, 209, 215, each over four labs | 868, 174, 0.2 |

## Figures of 3e015ca

These are of `3e015ca` unless noted. No lab had a wrong verdict.

### Many routers reset

`./hopproof bench mass-reset --rate RATES --duration 3` runs the rates in turn, the lowest as the first traffic. Each condition had three labs.

| Answers | Updates/s | In time | p99.9, ms | CPU for each question, µs |
|---|---|---|---|---|
| Sealed | 1,400,000 | **98.8%**, 99.986%, 100% | 178, 166, 106 | 13.7, 13.3, 13.4 |
| | 1,700,000 | **99.5%, 99.1%, 99.7%** | 181, 191, 174 | 12.5, 12.5, 12.2 |
| | 2,000,000 | **35.6%, 54.5%, 96.6%** | **496, 557**, 197 | 19.6, 14.7, 11.9 |
| | 3,000,000 | **4.5%, 20.7%, 50.2%** | **754, 549, 268** | **18.5, 13.7, 12.3** |
| `--condition live-only` | 1,000,000 | **99.5%**, 99.984%, **99.0%** | 196, 176, 198 | 19.4, 19.5, 19.6 |
| | 1,400,000 | **97.4%, 98.1%, 62.8%** | **202**, 194, **344** | 16.2, 16.4, 19.2 |
| | 1,500,000 | **93.1%, 95.7%, 64.1%** | **216**, 196, **268** | 16.2, 15.8, 18.3 |

The VM's CPUs waited 77, 19 and 1 s for their host in the three sealed labs, in which provers got no question. The goals of 3,000,000/s sealed, 1,500,000/s live only and
6 µs for each question are **missed**; the journal has the [roofline](batch-pipeline.md#roofline).
So is the goal of staying within 10% of the peak past capacity: at 3,000,000/s, **134,000, 620,000 and 1,507,000** updates/s were in time, against peaks of 1,691,000, 1,684,000 and 1,933,000.

### Other load

The first command had three labs, and the others one.

| `./hopproof bench` | Goal | Result |
|---|---|---|
| `single-reset --variant shuffled --rate 2000000,3000000`, first phase | 99.9% in time | **92.6%, 99.6%**, 100% |
| Second phase | 99.9% in time | **10.9%, 99.4%, 99.2%** |
| `question-flood --variant all-links --rate 2500000,5000000 --duration 1` | 99.9% in time | 100%, then **76.3%** |
| Its verified answers | 5,000,000 in 1 s | **3,410,000 in 1.17 s** |
| `steady --rate 20000,20000,20000 --duration 4` | p99.9 of 5 ms | **10.6, 6.2, 6.2 ms**; 100% in time |
| `overload --rate 1000000 --duration 3` | 800,000/s in time, of 3,000,000 | 1,563,000/s; 99.8% in the next second |
| `steady --hosts 64 --rate 20000 --duration 5` | 99.9% in time | 100%; p99.9 of 78 ms |
| `hub-change --networks 5000`, on another VM | Routes updated in 5 s; 0.1% of the questions at provers | 0.8 s; **1.2%** during the change |

`benchmarks/replay-table` sends three tables of 1,000,000 routes from files at 3,000,000/s. At `af4ede2` all were in time, with a p99.9 of 123 to 147 ms and a backlog that grew throughout. No oracle checks those verdicts.

### Router interfaces

`./hopproof bench interfaces --interface bgp,bmp,http,mrt` sends a table of 1,160,000 routes. One lab, with no missed verdict.
The goal for BGP and BMP is 2,000,000 routes/s.

| Interface | Routes/s | p99.9, ms |
|---|---|---|
| BGP in strict mode | **1,209,000** | 163 |
| BMP; latency is that of its leaks | **1,172,000** | **234** |
| HTTP batch | 461,000 | |
| MRT, after 2.5 s of start-up | 329,000 | |

### Warm verdicts

At `af4ede2`, `benchmarks/run WarmVerdict` gives **4.7 to 5.0 million** paths/s on one core in five iterations.
The goal is to beat OpenBGPD's plaintext check, which did 8.1 to 8.6 million in the same run.

### A node on 2 cores

`./hopproof bench interfaces --node-cores 2 --rate 300000 --interface stream,bmp,bgp`, one run of `af4ede2`. The node is ready after 4.5 s, and the goal is 5 s.
The table follows at once, while the node is still compiling, and **4.8%** of the stream's first verdicts were undecided.

| Interface | Routes/s, of 300,000 offered | p99.9, ms | Resident MiB; the goal is 512 MB (488 MiB) |
|---|---|---|---|
| Stream | 299,000 | **1,187** | **506** |
| BMP | **280,000** | **1,056** | 474 |
| BGP in strict mode | **207,000** | **1,799** | **548** |

Failover, many leaks and `benchmarks/node-start` were not timed on this build. The journal has their figures for earlier builds.

## Figures of 896ac7d

### Many routers reset

`./hopproof bench mass-reset --rate RATES --duration 3`, three labs for each command. Live-only rows add `--condition live-only`.

| Answers, `--rate` | Updates/s | In time | p99.9, ms | CPU for each question, µs |
|---|---|---|---|---|
| Sealed, `1200000,1400000,3000000` | 1,200,000 | **93.6%**, 99.978%, 100% | **226**, 159, 158 | 19.0, 17.1, 16.3 |
| | 1,400,000 | **84.0%, 97.5%, 97.8%** | **219**, 195, 194 | 18.8, 16.3, 16.0 |
| | 3,000,000 | **7.4%, 19.9%, 26.7%** | **512, 565, 391** | **50.9, 24.8, 21.1** |
| Live only, `1000000,1200000,1500000` | 1,000,000 | **85.0%**, 100%, 100% | **229**, 125, 141 | 23.2, 19.8, 19.7 |
| | 1,200,000 | **72.7%, 99.06%, 98.3%** | **274**, 198, 200 | 23.1, 18.1, 18.1 |
| | 1,500,000 | **56.8%, 85.2%, 88.6%** | **297, 216, 211** | 23.5, 17.4, 16.5 |

The first lab of each command ran on a contended VM, whose CPUs waited 17 s for their host, against under 3 s in the others.
The other two passed at 1,200,000/s sealed and 1,000,000/s live only. The goals of 3,000,000/s sealed, 1,500,000/s live only and 6 µs for each question are **missed**.
So is the goal of staying within 10% of the peak past capacity: at 3,000,000/s, **223,000, 597,000 and 800,000** updates/s were in time, against 1,176,000, 1,365,000 and 1,369,000 at 1,400,000/s.

### Other load

These labs ran in three rounds on a contended VM, whose CPUs together waited 2,445, 209 and 215 s in rounds of 365, 271 and 280 s. The last three commands ran once, in that order, one in each round.

| `./hopproof bench` | Goal | Result |
|---|---|---|
| `mass-reset --rate 1000000 --duration 3` | 99.9% in time | **90.0%, 68.4%**, 100% |
| Its questions at provers | 0.1% | **0.316%** in the second round |
| `single-reset --variant shuffled --rate 2000000,3000000`, first phase | 99.9% in time | **64.2%, 99.8%**, 100% |
| Second phase | 99.9% in time | **20.2%, 81.0%, 98.5%** |
| `question-flood --variant all-links --rate 2500000,5000000 --duration 1`, first phase | 99.9% in time | **25.9%, 99.86%**, 100% |
| Second phase | 99.9% in time | **16.6%, 64.6%, 71.0%** |
| Its verified answers | 5,000,000 in 1 s | **1.11, 2.82, 3.09 million** in 1.15 to 1.19 s |
| `steady --rate 20000,20000,20000 --duration 4` | p99.9 of 5 ms | **13.2, 10.5, 9.9 ms**; 100% in time |
| `overload --rate 1000000 --duration 3` | 800,000/s in time, of 3,000,000 | 1,111,000/s; 99.93% in the next second |
| `steady --hosts 64 --rate 20000 --duration 5` | 99.9% in time | 100%; p99.9 of 31 ms |

### Router interfaces

`./hopproof bench interfaces --interface bgp,bmp,http,mrt` sends a table of 1,160,000 routes. One lab, with no missed verdict, on a contended VM (527 s of waiting in 148 s).
The goal for BGP and BMP is 2,000,000 routes/s.

| Interface | Routes/s | p99.9, ms |
|---|---|---|
| BGP in strict mode | **345,000** | 179 |
| BMP; latency is that of its leaks | **715,000** | 140 |
| HTTP batch | 397,000 | |
| MRT, after 3.5 s of start-up | 268,000 | |

### Warm verdicts

`benchmarks/run WarmVerdict` gives **3.76, 3.53, 2.61, 2.86 and 2.81 million** paths/s on one core in the five iterations of one run, also contended (103 s in 82 s).
The goal is to beat OpenBGPD's plaintext check, which did 9.1 million in an earlier, separate run.

### A node on 2 cores

`./hopproof bench interfaces --node-cores 2 --rate 300000 --interface stream,bmp,bgp`, one run of `38812eb`. With BGP and BMP listeners, the node is ready after **18 to 20 s**; the goal is 5 s.

| Interface | Routes/s, of 300,000 offered | Resident MiB; the goal is 512 MB |
|---|---|---|
| Stream | 299,000; p99.9 of 55 ms | 403 |
| BMP | 297,000; p99.9 of 187 ms | **520** |
| BGP in strict mode | **245,000; p99.9 of 928 ms** | **624** |

Failover, many leaks and `benchmarks/node-start` were not timed on `896ac7d`. The journal has their figures for earlier builds.

## Figures of 6530279

Figures for one machine, of commit `6530279` unless noted. [scale.md](../docs/reference/scale.md) has those for many, and [benchmarks.md](../docs/developer/benchmarks.md)
the scenarios and the method. No run had a wrong verdict.

The machine is a VM with 32 cores (AMD EPYC) and JDK 17. It runs 40,000 networks on 4 hosts, 2 relays, 3 log replicas and the
load generator. Encryption, the privacy budget and proof verification are on, routes carry link tokens, answer caches are cold,
and every lab has a new seed. Cells list every run, and bold figures miss their goal. "In time" means Valid or Invalid within 200 ms.

Other tenants share the hardware. Figures marked (c) are from a contended VM, whose CPUs together waited 8 to 108 s for their host
in a run of one or two minutes. In the comparison with `b1c188d` and the runs of the router interfaces they waited under 3 s.

### Many routers reset

The highest rate with 99.9% in time is 1,000,000 updates/s, or 31,250 for each core, with 6,070,000 questions in 5 s. The goal of
2,000,000 is **missed**. 1,000,000/s has no margin: it missed after a shorter warm-up, and 900,000/s missed once on the contended VM.
800,000/s passed in all three labs there.

`./hopproof bench mass-reset --rate RATES`, three labs for each command. The goal is 99.9% in time.

| `--rate` | Updates/s | In time | p99.9, ms | CPU for each question, µs |
|---|---|---|---|---|
| `800000,900000` (c) | 800,000 | 100%, 99.913%, 100% | 146, 188, 139 | 21.3, 21.1, 22.2 |
| | 900,000 | **82.6%**, 100%, 99.995% | **293**, 141, 156 | 20.3, 19.5, 20.0 |
| `1000000` | 1,000,000 | 99.902%, 99.984%, 99.989% | 191, 180, 168 | 19.9, 20.2, 20.3 |
| `2000000` (c) | 2,000,000 | **48.5%, 52.7%, 38.0%** | **297, 356, 303** | 17.5, 17.1, 20.2 |

At 1,000,000/s every miss is in the first second, when nearly every hop is new. CPU time counts hosts, relays and replicas.
The load generator took another 4.8 to 6.9% of the cores.

#### Against other versions

The first version, `b1c188d`, alternated with the labs at 1,000,000/s above, with `--link-tokens`. It decided **0%, 20.4% and 18.3%**
in time, with a p99.9 of **3,049, 2,038 and 2,251 ms**.

Release 0.1.0 (`019f7bf`), whose hosts connect directly, is faster than this commit, which adds relays and a second layer of encryption.
`./hopproof bench mass-reset --rate 1000000,1200000,1500000,300000,2000000 --warm-up 2 --link-tokens`, three alternating labs each:

| Phase | `6530279` | `019f7bf` |
|---|---|---|
| 1,000,000/s, in time | **99.063%, 99.844%, 99.749%** | 100%, 100%, 100% |
| Its p99.9, ms | **204**, 193, 187 | 114, 113, 128 |
| Its CPU for each question, µs | 20.3, 20.9, 20.5 | 17.5, 17.3, 17.6 |
| 1,200,000/s, in time | **96.7%, 95.8%, 92.3%** | **99.2%, 99.86%**, 100% |
| 1,500,000/s, in time | **70.1%, 68.7%, 75.4%** | **82.8%, 88.8%, 75.5%** |
| 300,000/s, p99.9 in ms, with 100% in time | 28, 26, 27 | 26, 23, 20 |
| 2,000,000/s as the fifth phase, in time | **17.4%, 14.9%, 19.2%** | **17.7%, 16.2%, 16.8%** |

### Other load

Each command ran one lab (c). A cell lists its phases, each with its own cold verifiers; repeat a rate, as in `--rate 20000,20000,20000`, to get them.

| `./hopproof bench` | Goal | Result |
|---|---|---|
| `single-reset --variant shuffled --rate 300000` | 99.9% in time | 100%, p99.9 of 12 ms |
| The same at 1,000,000/s | 99.9% in time | 100%, p99.9 of 20 ms |
| The same at 2,000,000/s | 99.9% in time | 100%, **85.3%**; p99.9 of 63, **210** ms |
| `question-flood --rate 2500000`: questions answered | 5,000,000 in 1 s | **3.34, 4.24, 3.10 million in 2.1 to 2.2 s** |
| Its updates in time | 99.9% | **53.6%, 99.3%, 49.2%** |
| CPU for each of those questions | 5 µs | **16.5, 12.7, 16.9 µs** |
| `steady --rate 20000 --duration 5`: p99.9, with 100% in time | 5 ms | **14, 10, 28 ms** |
| Its median | | 4.0, 3.8, 3.6 ms |
| `overload --rate 1000000 --duration 3 --variant verify,announce`: updates/s in time, of 3,000,000 | 800,000 | 1,163,000 (`verify`), 942,000 (`announce`) |
| In time in the second after each overload | | 99.4%, 99.0% |
| In time from then on | 99.9% | 100%, 100% |

In the phase of `single-reset` that missed, the load generator sent up to 206 ms late, which counts as latency.

### Warm verdicts

`benchmarks/run WarmVerdict` gives **3,890,000 to 4,130,000** paths/s on one core in five iterations (c), against a goal of 7,000,000.
OpenBGPD 8.8's plaintext ASPA check (`benchmarks/openbgpd/run`) did 9,100,000 paths/s on such a table in a separate run, and 5,100,000
and 5,800,000 on a contended VM.

### A lost host or relay

`./hopproof bench failover --variant kill-host,pause-host,kill-relay`: a mass reset at 300,000/s on 8 hosts with one standby for each
network. One lab (c). The goals are 99.9% in time for the other routers, and an outage of at most 1 s.

| Variant | Other routers: in time, p99.9 | The lost host's routers, in time | Their outage |
|---|---|---|---|
| `kill-host` | 100%, 69 ms | 100% | None |
| `pause-host` | 100%, 81 ms | 89.8% | 550 ms |
| `kill-relay` | 100%, 40 ms | | |

### Router interfaces

`./hopproof bench interfaces --interface bgp,bmp,http,mrt`: a shuffled table of 1,000,000 routes, sent as fast as the node reads it.
Three labs, with no missed verdict. The goal for one BGP or BMP session is 1,000,000 routes/s.

| Interface | Routes/s | Median, ms | p99.9, ms |
|---|---|---|---|
| BGP in strict mode, which returns every route | **644,000, 663,000, 706,000** | 35, 32, 48 | 80, 73, 86 |
| BMP; latency is that of its leaks | **912,000**, 1,003,000, **915,000** | 59, 53, 55 | 106, 92, 89 |
| HTTP batch | 569,000, 549,000, 650,000 | | |
| MRT through `verify --input`, after 2.5 to 3.7 s of start-up | 271,000, 327,000, 367,000 | | |

### Many leaks

`benchmarks/run LeakIndex` with 1,000,000 leaking routes, three runs. The build is `9bfe208` with the router and leak index changes up to
`b46ea2d`. A request's time includes its TLS handshake.

| Figure | Result |
|---|---|
| All routes listed after | 2.4, 2.2, 2.3 s |
| Longest task on the verifier's loop while they arrive | 24, 10, 17 ms |
| The same while their session closes | 21, 10, 26 ms |
| `GET incidents` | 8.7, 7.9, 9.5 ms |
| `GET leaks?prefix=8.0.0.0/16` | 13, 16, 11 ms |
| `GET leaks?limit=5000` | 87, 96, 80 ms |
| `GET leaks?neighbor=4`, which scans a whole incident | 223, 225, 108 ms |

### Start and memory

`benchmarks/node-start`: a node of one network reports ready **8.7, 9.4 and 9.3 s** after it starts (c), against a goal of 5 s. Its warm-up
takes 6.0 to 6.6 s of that.

The four hosts of the lab hold 13.3 to 13.6 GiB together, nearly all of it heap that they touch at the start. The two relays hold 1.4 to 1.5 GiB,
and the three replicas 0.9 to 1.2 GiB.

[host-cost.md](host-cost.md) has the profile of a mass reset, and [critical-path.md](critical-path.md) the gains of
earlier changes. Some figures exist only for earlier commits: `hub-change` and 100,000 networks in
[performance-0.1.0.md](performance-0.1.0.md), and a single node's memory in [performance-history.md](performance-history.md).
