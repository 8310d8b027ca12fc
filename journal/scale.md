# From 16 to 1,000 machines

Every run is listed, in order. All used VMs (AMD EPYC, JDK 17) whose network runs through tunnels on their own cores, 40,000
networks unless noted, 5 log replicas and, on the mesh, no link tokens. No collected report had a wrong verdict. Shares are of updates decided within
200 ms. The first two parts are of the mesh, which [relays](relays.md) replaced. [docs/reference/scale.md](../docs/reference/scale.md) has the current figures, and [questioning.md](questioning.md) the runs with delay.

## 16 hosts of 2 cores

| Run | Change | Result |
|---|---|---|
| 1 | First traffic | `mass-reset` 300,000/s 83.7%; 600,000/s 57.5%; 1,000,000/s 41.6% (416,000/s decided) |
| 2 | With `top` running | 300,000/s 75.1% |
| 3 | Load generator on C1 only | 300,000/s 85.4%; 450,000/s 65.5% |
| 4 | As 3, and a link writes at most every 15 ms | 300,000/s 90.7%; 450,000/s 75.1% |
| 5 | Resets, flood and loss on other machines | Failed: copying the files took longer than the lead time, and the workers refused the past start time |
| 6 | Lower rates, first traffic, start 13 s late | 100,000/s 94.4%; 150,000/s 97.9%; 200,000/s 97.1%; 250,000/s 94.0% |
| 7 | `steady`, `question-flood`, `hub-change` | See [the figures](#figures-of-the-first-mesh) |
| 8 | One host and the log leader paused, 150,000/s | 99.3% of paths that avoid the host. The start was 10 s late, so on some machines the pause came first |

Run 2 showed where the CPU goes. Of 200%, the host had 50 to 70, the load generator 35 (20 of it compiling), the tunnels
50 and the hypervisor 30. The load generator has run with `-XX:TieredStopAtLevel=1` since.

A host spends 110 µs per question at 67,000 questions/s and 17 µs at 800,000/s. The cost is per packet and per wake-up, and
batches only form once a machine is saturated. Spacing the writes (run 4, the commit "Space the writes of a link by a
configurable interval") gained 5 points in one run, less than runs 1 and 2 differ. It cannot help a larger mesh, where a link
carries under 30 questions a second, so it was removed. It was not tried at moderate load, where it might help more.

## 128 hosts of 2 cores, `threads=1`

| Run | Result |
|---|---|
| 9 | `mass-reset` 300,000/s (first traffic) 98.8%; 100,000/s 99.999%; 200,000/s 99.81%; 600,000/s 87.8% |
| 10 | `question-flood`, `steady`, `hub-change`: see [the figures](#figures-of-the-first-mesh) |
| 11 | 7 hosts and the leader paused: 90.2% of paths that avoid them. Invalid: the script stopped each host when its worker returned, and workers without a router returned early |
| 12 | One network per host: 100% at 5,000/s |
| 13 | 100,000 networks, 256 routers: 200,000/s 98.8%; 300,000/s 98.6% |
| 14 | As 13 at 200,000/s, with 7 hosts and the leader paused: 99.79% of paths that avoid them |

Two faults of the benchmark were fixed before run 13:

- Routers were placed at random, up to seven on one machine and none on others. In the reports that were read, the machines
  with many routers had most misses. Verifiers are now spread evenly over the hosts.
- A worker without load returned at once, so its machine's CPU time was missing. The CPU figures of runs 1 to 12 lack the
  log replicas, except in `hub-change`, and the resets of run 9 lack the hosts without a router.

## 995 hosts of 2 cores, `threads=1`

The plan was 1 core for each host. At 128 hosts an unbatched question cost 320 µs of host CPU before the tunnels' share, which
one core could not have carried, so the run took 2 cores and half the time. That left no time for a second attempt.

Every host saw all 40,000 commitments within 21 s, and the median host reached 950 others after 30 s. The mesh then never
completed:

| Time since the start | Hosts that reached fewer than 900 | Worst host reached |
|---|---|---|
| 4 min | 42 of 995 | 191 |
| 9 min | 8 of the 887 whose output was collected | 212 |

The VM network's own monitor reported missing tunnels on the worst machines, and on 110 machines at the peak. Whether opening
990,000 connections at once caused that is not known. A link retries every 0.5 to 1 s without backoff, so a machine that is
already behind gets up to 1,000 connection attempts a second, which may keep it behind. Backoff was not added, since it delays
recovery after a fault and could no longer be measured. It is the first thing to try.

The runs started on schedule regardless, and `unreachable` was their main miss:

| Run | Scenario | Decided in time | Unreachable |
|---|---|---|---|
| 15 | `mass-reset` 300,000/s, 995 routers, first traffic | 84.1% | 12.8% |
| | Again, on other verifiers | 89.7% | 8.7% |
| | 1,000,000/s | 47.9% | 27.0% |
| | 5,000,000/s | 0.5% | 16.7% |
| 16 | 300,000/s, 200 routers, of which 93 reported | 91.4% | 8.5% |
| 17 | `steady` | 94.4% | 5.6% |
| 18 | 50 hosts and the leader paused, paths that avoid them | 90.9% | 7.2% |
| 19 | `question-flood` 600,000/s; 2,500,000/s | 96.2%; 57.9% | 2.5%; 19.3% |
| 20 | `hub-change`, other traffic during the change | 98.7% | 1.1% |

The output of 108 machines exceeded the size that could be collected, mostly through the progress lines of `deploy start --wait`.
Runs 16 to 20 therefore cover 892 machines, the verdicts of the others are unchecked, and the missing ones probably include
slow ones. In run 20, 16 more workers gave up because they could not reach the hub.

At 5,000,000/s, fewer updates were decided in time than at 300,000/s, and only 19% of the questions were answered. The window of
16,384 questions is sized as 50 ms of batched work. Unbatched on these machines it is seconds of work, so admission let in far more
than could meet the deadline. A window that follows the measured delay would bound that; it was not built.

## Figures of the first mesh

Hosts had 2 cores, and no link tokens were attached. Cells give the share decided within 200 ms, and p99.9.

| Scenario | 16 hosts | 128 hosts | 995 hosts |
|---|---|---|---|
| `steady`, 20,000/s | 99.995%, 130 ms | 100%, 36 ms | 94.4%, 49 ms (a) |
| `mass-reset`, 300,000/s | 85.4%, 372 ms | 98.8%, 287 ms (b) | 84.1%, 521 ms (b); 89.7%, 253 ms |
| `mass-reset`, 600,000/s | 57.5%, 396 ms | 87.8%, 351 ms | |
| `mass-reset`, 1,000,000/s | 41.6%, 443 ms | | 47.9%, 2,065 ms |
| `mass-reset`, 5,000,000/s | | | 0.5%, 2,515 ms |
| `question-flood`, 200,000 questions/s | 99.996%, 166 ms | 100%, 82 ms | |
| `question-flood`, 800,000/s (600,000/s on 995) | 66.4%, 467 ms | 97.0%, 311 ms | 96.2%, 198 ms (a) |
| `hub-change`: other traffic during the change | 99.985%, 146 ms | 99.999%, 76 ms | 98.7%, 187 ms (a) |
| `hub-change`: affected routes, and the last update | 1,462,165 in 5.3 s | 1,391,481 in 2.3 s | 5,758 of 1,245,087 stayed Unknown (a) |
| 5% of the hosts and the log leader paused during a reset: paths that avoid them | 99.3% at 150,000/s | 99.79% at 200,000/s (c) | 90.9% at 300,000/s (a) |

(a) Reports of 892 of the 1,000 machines, 876 for `hub-change`. (b) The first traffic after the start. (c) With 100,000 networks.

| Other run | Result |
|---|---|
| 100,000 networks on 128 hosts, `mass-reset` | 98.8% at 200,000/s (b) and 98.6% at 300,000/s. Ready 75 s after the start; 2.2 GiB per host |
| One network on each of 128 hosts, `mass-reset` at 5,000/s for 2 s | 100%, 26 ms; 0.8 GiB and 16% of a core per host. So few networks allow no sustained cold load |
| 16 hosts in three sites, `mass-reset` at 50,000/s | 99.97% with round trips of 30 ms, and 50.5% with 150 ms |

# The mesh with pacing, backoff and admission

Hosts have 2 cores and `threads=1`. Runs are `mass-reset` for 5 s with 256 routers, without link tokens unless noted. No verdict was wrong, and
every machine reported. [questioning.md](questioning.md) has the runs on 8 and 16 hosts with delay.

## Coalescing, on 64 hosts at 200,000/s

A trial build changed its settings between runs. In order:

| Setting | In time | p50 | p99.9 | Host CPU |
|---|---|---|---|---|
| None, first traffic | 99.197% | 34 ms | 282 ms | 146 s |
| None | 99.816% | 34 ms | 220 ms | 141 s |
| Each link writes at most every 16 ms | 99.925% | 27 ms | 189 ms | 144 s |
| All links write together every 16 ms | 99.991% | 25 ms | 154 ms | 141 s |
| The event loop polls every 4 ms instead of 1 | 99.970% | 33 ms | 172 ms | 126 s |
| Both of the last two | 99.987% | 30 ms | 156 ms | 121 s |
| None | 99.947% | 31 ms | 185 ms | 134 s |

The hosts were still getting faster, so the choice, writing together while the loop is busy, was run again on new machines, alternately.
That build also had the window for each link.

| Batch period | In time | p50 | p99.9 | Host CPU |
|---|---|---|---|---|
| On, first traffic | 99.730% | 26 ms | 201 ms | 150 s |
| Off | 99.695%, 99.745%, 99.753% | 32 ms | 206, 205, 204 ms | 140, 136, 134 s |
| On | 99.973%, 99.990%, 99.994% | 23 to 24 ms | 156, 148, 141 ms | 142, 138, 136 s |

The expectation was to pay latency for CPU time. Instead the hosts' CPU time did not fall, and waiting 8 ms on average lowered the median by 8 ms.
The likely reason is that fewer packets queue in the tunnels, which took about 70% of a core on each machine; a real network may gain less.
The longer poll interval saved about a tenth of the CPU time, but it delays an unloaded host too and was left at 1 ms. The threshold of
2,500 questions a second and the period on fewer than 64 hosts were not tuned.

## Admission, on 64 hosts at 1,500,000/s

| Admission | Decided in time | Timeouts |
|---|---|---|
| 16,384 questions for each event loop | 480,000/s | 134,857 |
| A limit for each event loop from Little's law, set once most answers were queued for over 100 ms in three intervals of 100 ms | 528,000/s | 42,524 |
| A window for each link with held requests, the deadline counted from arrival, and the batch period (other machines) | 799,000/s | 370,725 |

The second rested on a wrong guess. Most answers were queued for under 100 ms, so only one of the 64 hosts ever set
the limit, and its gain may be noise. The updates were late because they waited before their questions were sent. It was dropped for the third.

## Backoff and the idle tick

A fixed cap on the backoff would either slow a small federation's recovery or not protect a host in a large one. The cap is therefore 20 ms
for each host, which bounds the background attempts at a host that is down to about 70 a second, and changes nothing up to 50 hosts. A question or
an inbound connection ends the backoff. The tick checks an idle link once a second instead of 40 times.

Neither has a measured gain. At 128 hosts the cap is 2.6 s, and the mesh completed before as well. `steady` there took 372 µs of CPU per
question, against 318 µs in run 10 on other machines.

## 128 hosts

A start of 256 machines failed and used up much of the machine time, so 128 hosts was the largest size. In order:

| Run | Scenario | In time | Note |
|---|---|---|---|
| 21 | 300,000/s, first traffic | 97.535% | 39 load generators up to 3 s late. Run 9 had 98.8%, with a late start too |
| 22 | 300,000/s, link tokens | 99.972% | |
| 23 | 300,000/s | 99.752% | |
| 24 | `steady` | 100% | |
| 25 | 400,000/s | 99.332% | |
| 26 | 600,000/s | 97.622% | Run 9 had 87.8% |
| 27 | 300,000/s, 7 hosts and the leader paused after 1 s | 99.730% | Of the paths that avoid them. 99.7% of the others had a result in time |
| 28 | 3,000,000/s | 15.025% | 451,000/s decided, fewer than in run 26 |
| 29 | 100,000/s, 80 ms | 99.582% | 1,595 of 2,090 misses were refusals |
| 30 | 200,000/s, 80 ms, link tokens | 95.420% | |
| 31 | 300,000/s | 99.636% | Nearly all load generators 1 to 5 s late, so the peak rate was lower |
| 32 | 300,000/s, link tokens | 99.904% | One load generator 1.3 s late. One machine had two thirds of the misses |

With link tokens the hosts used 11% less CPU time, and only those runs passed. A lead of 14 to 19 s was too short for
some load generators; the manual's 30 s is right.

## Wide-area round trips on the mesh

`mass-reset` with 80 ms between every two machines, no packet loss, and the default `adaptive` questioning, which then asks both ends.

| Hosts | Updates/s | `net.ipv4.tcp_slow_start_after_idle` | Decided in 200 ms | p99.9 |
|---|---|---|---|---|
| 16 of 4 cores, 1,500-byte packets | 20,000 | 1, the default | 99.993% (first traffic), 99.997%, 99.999% | 152, 149, 149 ms |
| | 20,000 | 0 | 99.995%, 100% | 149, 125 ms |
| | 50,000 | 1 | 98.843% | 189 ms |
| | 50,000 | 0 | 100%; 100% with link tokens | 136, 111 ms |
| 128 of 2 cores | 100,000 | 1 | 99.582% | 196 ms |
| | 200,000, link tokens | 1 | 95.420% | 257 ms |

TCP lets a new or idle connection send 10 packets, about 20 answers, in its first round trip. A reset that needs more on one connection
misses deadlines for its first 0.2 s. With the sysctl at 0, a connection keeps the window that its earlier traffic opened. On 128 hosts,
most misses were refusals as `overloaded`. [questioning.md](questioning.md) compares the questioning strategies.

# Live questions through relays (release 0.2.0)

| Goal | Result |
|---|---|
| No wrong verdict | Met in every report that was collected |
| 300,000 updates/s on 1,000 machines, 99.9% decided in 200 ms | Met as the first traffic (99.969%), **missed** narrowly in the second run (99.878%). Both are of an earlier commit |
| The same with a p99.9 of 100 ms | **Missed**: 172 and 188 ms there, and 153 ms at best on 234 machines |
| 99.9% for the other routers while one host loses power | Met: 99.961% |
| The same while 5% of the hosts, two relays and the log's leader fail | **Missed**: 99.732% on 234 machines, 99.116% on 1,000 |
| 2,000,000 updates/s on about 280 machines | **Missed**: at most 1,528,000/s in time on 234 |
| Capacity per core falls by at most 30% from 16 to 1,000 machines | **Missed**: it falls by 66%, from 5,900 to 2,000 updates/s, in [earlier commits](relays.md#figures-from-before-the-datagrams) |
| 300,000 updates/s across three sites, 80 ms apart, with packet loss | **Missed**: 96.1% to 99.1%. Met at 100,000/s: 99.994% |

## Hardware and commands

Machines are VMs (AMD EPYC, 4 GiB a core, Linux 7.3, JDK 17), and each host's machine also runs its load generator. The network runs
through tunnels on the VMs' own cores, which cost CPU time for each byte. Speed varies between runs, and by up to a factor of 2
between VMs. Each figure is one run of 5 s, with cold verifiers and link tokens.

```sh
hopproof deploy create --deployment fed --machines machines.txt --networks 40000 --listen 0.0.0.0 \
    --standbys 1 --host-setting warm_up_seconds=50
hopproof deploy start --deployment fed --machine ADDRESS --lab DIR --wait   # relays: --jvm-option=-XX:ActiveProcessorCount=2
hopproof deploy bench --deployment fed --lab DIR --start-at START --phases phases.txt --output report.json.gz
hopproof deploy merge --deployment fed reports/*/report.json.gz
```

See [deployment.md](../docs/developer/deployment.md) and [benchmarks.md](../docs/developer/benchmarks.md).

## 234 machines

Commit `6530279`: 150 hosts of 2 cores, 81 relays of 3 cores and 3 replicas of 1 core, with 1,500-byte packets, the default warm-up and
default JVM options. Every machine reported, and no load generator started more than 18 ms late.

### One site

Every network has a standby. `phases.txt` is:

```
mass-reset --rate 300000,300000,600000,1000000,2000000,3000000 --gap 6
question-flood --rate 1000000
mass-reset --rate 300000 --pause host-7,host-26,host-45,host-64,host-83,host-102,host-121,host-140,relay-0,relay-40,log-leader
hub-change
```

| `mass-reset` | Decided in 200 ms | Median | p99.9 | Machines busy |
|---|---|---|---|---|
| 300,000/s, the first traffic | 98.576% | 32 ms | 214 ms | 48% |
| 300,000/s | 99.990% | 31 ms | 153 ms | 46% |
| 600,000/s | 97.8% | 45 ms | 208 ms | 49% |
| 1,000,000/s | 95.8% | 61 ms | 228 ms | 54% |
| 2,000,000/s | 65.4%; 1,307,000/s | 92 ms | 283 ms | 63% |
| 3,000,000/s | 50.9%; 1,528,000/s | 88 ms | 254 ms | 66% |

The first second had 96% of the first traffic's misses, and 95% of those at 600,000/s.

| Scenario | Traffic | Result |
|---|---|---|
| `question-flood` | 1,712,000 questions in 2.1 s | 98.6% in time |
| 8 hosts, 2 relays and the log leader paused, 1 s into a reset at 300,000/s | The other routers | 99.732% in time |
| | The routers of the paused hosts | On their standbys after at most 1,050 ms; 87.0% in time |
| A host loses power 1 s into a later reset at 300,000/s (`--lost-hosts`) | The other routers | 99.961% in time |
| `hub-change` | Loading 5,001,000 watched routes at 250,000/s | 99.994% in time |
| | The 1,142,529 affected routes | All updated within 1.6 s |
| | Other traffic during the change, 19,000/s | 100% in time; median of 7 ms, p99.9 of 57 ms |

### Three sites

The same machines without standbys, a third in each site, with 0.1% loss between sites and default kernel settings.

| Round trip | `mass-reset` | Decided in 200 ms | Median |
|---|---|---|---|
| 80 ms | 300,000/s: the first traffic, and two later runs | 96.1%, 99.1%, 98.7% | 119, 117, 117 ms |
| | 100,000/s | 99.994% | 101 ms |
| 150 ms | 300,000/s | 37.1% | 186 ms |
| | 100,000/s | 90.3% | 172 ms |

At 80 ms the first second had 63% to 91% of the misses at 300,000/s. An update then needs 2.4 questions on average, because both ends of a hop
are asked at once, and a question that queues for 100 ms is too late. At 150 ms, only 35 ms remain for batching and queues.
[journal/wide-area.md](wide-area.md) has each change's gain.

## 1,000 machines

Commit `605fa24`, which precedes the datagrams and today's shorter batching: 947 hosts of 1 core, 48 relays of 4 cores with one event loop, and 5 replicas of 2 cores. Every network has a
standby. All machines were ready 100 s after the start, and a host used 1.5 GiB. The phases ran in this order, and no load generator
started more than 18 ms late.

| `mass-reset` | Decided in 200 ms | Median | p99.9 | Questions for each update | Machines busy |
|---|---|---|---|---|---|
| 300,000/s, the first traffic | 99.969% | 51 ms | 172 ms | 2.00 | 44% |
| 300,000/s | 99.878% | 50 ms | 188 ms | 1.97 | 34% |
| 600,000/s | 99.899% | 53 ms | 189 ms | 1.72 | 37% |
| 1,000,000/s | 98.825% | 59 ms | 197 ms | 1.59 | 42% |
| 2,000,000/s | 91.9%; 1,838,000/s | 80 ms | 241 ms | 1.46 | 52% |
| 3,000,000/s | 76.0%; 2,279,000/s | 92 ms | 256 ms | 1.30 | 56% |
| 5,000,000/s | 38.5%; 1,925,000/s | 39 ms | 293 ms | 0.91 | 58% |

Past its capacity the federation refuses updates as `overloaded`: at 5,000,000/s, 98.2% had a result within 200 ms.

| Scenario | Traffic | Result |
|---|---|---|
| `question-flood` | 1,852,000 questions in 2.2 s | 99.03% in time |
| 47 hosts, 2 relays and the log leader paused, 1 s into a reset at 300,000/s | The other routers, on all paths | 99.116% in time |
| | The routers of the paused hosts | On their standbys after at most 950 ms; 86.2% in time |
| `hub-change` (a) | Loading 4,936,000 watched routes at 247,000/s | 99.985% in time |
| | The 1,232,166 affected routes | All updated within 1.8 s |
| | Other traffic during the change, 19,000/s | 100% in time; p99.9 of 71 ms |

(a) Of 987 machines. On 13 of the 47 machines whose host had been paused before, the load generator saved no report of this scenario
([the likely cause](relays.md#1000-machines)).

### Why the goals are missed

**Batching sets the median.** Hosts and relays [hold messages](../docs/developer/architecture.md) to form batches. Shorter waits cost more CPU time.

**The start of a reset has most misses:** its first second had 77% and 98% of them in the two runs at 300,000/s, and 88% at 1,000,000/s.

**A question costs more in a large federation.** Two hosts exchange under one question a second at 300,000/s, so each question is
encrypted and routed as its own message. Hosts, relays and replicas took 365 µs for each question at 300,000/s, idle work included, and 106 µs at
3,000,000/s.

## How many relays

Give each site at least two, so that one can fail. The 1,000-machine run had one relay for 20 hosts, and at its peak
74,000 questions/s for each relay. On these VMs the network, not the relay, was the limit: about 50,000 questions/s on a machine of 2 cores.
Datagrams of 1,500 bytes cost more: across three sites, 81 relays of 3 cores met the deadline at 3,600 questions/s each and missed it at 8,900.

## Sizing for production

`hopproof bench relays --hosts N --relays R` on one machine of 32 cores at commit `51e6261`, two runs each, with no wrong
result. See [benchmarks.md](../docs/developer/benchmarks.md).

| Hosts (relays) | 400 (2) | 4,000 (2) | 40,000 (16) |
|---|---|---|---|
| The real host's sockets | 9 | 9 | 9 |
| Its idle CPU time, ms/s | 45, 48 | 40, 38 | 24, 22 |
| Its live heap, and that before the admissions, MB | 23.6 (22.5) | 31.5 (23.0) | 110 (28.2) |
| From its start until it reaches every host, s | 3.8, 3.4 | 5.8, 5.0 | 27.0, 27.9 |
| One route from each network: valid in 200 ms | 100%, 100% | 100%, 100% | 99.74%, 99.35% |
| Relays' idle CPU time for each host, µs/s | 562, 662 | 161, 189 | 194, 184 |
| Relays' live heap for each connection, KB | 7.2 | 6.8 | 6.8 |
| Relays' resident memory for each connection, KB | 72, 63 | 25, 22 | 34, 25 |
| Questions per second | 350 | 3,500 | 35,000 |
| Relays' CPU time for each question, above idle, µs | 137, 65 | 76, 61 | 108, 104 |
| Answered in 200 ms | 100%, 100% | 100%, 100% | 99.45%, 99.999% |

A host's sockets and idle CPU time do not grow. Its heap grows by about 2 KB for each host: 0.5 KB of directory, and 1.5 KB of sessions and cached answers.

The next table is computed, not measured: for 40,000 hosts with one event loop each, 1.73 questions an update, 108 µs for each question or probe, and event loops half busy.

| | 20,000 updates/s | 300,000 updates/s |
|---|---|---|
| Questions per second | 35,000 | 520,000 |
| Cores for pings, for 80,000 probes/s, for questions | 7.8, 8.6, 3.8 | 7.8, 8.6, 56 |
| Relays of 8 cores (4 event loops) | 11 | 37 |
| Connections of each, and their memory | 7,300, 250 MB | 2,200, 75 MB |
| Questions and replies sent by each | 50 Mbit/s | 210 Mbit/s |

Each further event loop of a host adds two connections. The highest rate that 40,000 simulated hosts sustained on one machine is 35,000 questions/s; at 120,000/s, 6% and 13% were in time.

# Sealed answers

All runs have 40,000 networks, a standby for each, 1,500-byte packets and the shipped JVM options. "Five continents" has round trips of 90 to 320 ms and 0.1% loss between
sites. No verdict was wrong. [bundle-distribution.md](bundle-distribution.md#on-separate-machines) has the two faults that kept relays from filling, which only these runs showed.

## 16 machines, five continents

| Build | Relays' bundles | 30,000/s | 100,000/s | Live only, 20,000/s: decided in two round trips and 100 ms |
|---|---|---|---|---|
| 1a9119f | 38,547 after 12 minutes | 89.7%, 90.0% | 92.5% | 97.4% |
| 6916979 | All | 100%, 100%; p99.9 of 29 ms | 99.84% | 99.96% |

At 100,000/s nearly all misses fell in 200 ms, in which 1,425 questions went live. A lookup ends after 80 ms, and a live question across an ocean is too late. A stalled VM is the likely cause.
Before the fix, live questions that fell back to TCP also waited behind bundles.

## 234 machines, first runs

150 hosts of 2 cores, 81 relays of 3 and 3 replicas of 2. The verifier was still that of release 0.2.0, with lookups added.

| Run | Phase | Decided in 200 ms | p99.9, ms |
|---|---|---|---|
| One site, 6916979. The relays lacked 3% of the bundles, so 5% of the questions were live | 300,000/s | 100% three times | 58, 93, 54 |
| | 2,000,000/s | 99.950%, 99.931%, 99.988% | 171, 178, 150 |
| | Live only, 300,000/s | 98.548% | 215 |
| | 8 hosts, 2 relays and the leader paused: the other routers | 99.999% three times | 65, 79, 54 |
| Five continents, 78e993e | 300,000/s | 100% three times | 31, 27, 30 |
| | 1,000,000/s | 100%, 99.999%, 100% | 56, 89, 93 |
| | Live only, 300,000/s | 40.5%; 98.6% in two round trips and 100 ms | |
| | Stripped, 300,000/s | 93.3%, 92.0%, 93.2%; 99.1%, 97.9%, 98.2% in two round trips and 100 ms | |
| | The same failures: the other routers | 100% three times | 36, 39, 34 |
| | Asia cut off: the other continents | 100% three times | 42, 43, 43 |
| | `hub-change`: other traffic | 99.954%; the last affected route after 3.1 s | 171 |

The logs of all machines were copied during the first two phases on five continents, which can only have slowed them.

**The first second** no longer stands out with sealed answers: no miss in 4,500,000 updates at 300,000/s, in either run. It had 98% of the misses of the live-only phase in one site, as in release 0.2.0.
A reset starts with twice its mean rate of questions, and live ones then probably queue in the relays and the tunnels: the three hosts with most misses were only 34% to 44% busy.

**The tail at 1,000,000/s and more** is on the hosts: garbage collection took 25 to 40 ms of each host's phase at 1,000,000/s, and 85 to 110 ms at 2,000,000/s.
The worst hosts also compiled for 2 to 3 s of the phase, and lost up to 9% to the hypervisor.

**Live only** missed because the verifier's admission window refused 0.9% of the updates, and asked for those only at its periodic retry, 1 to 3 s later.

**Stripped** missed for two reasons. Five or six budgets ran out, which left 0.4% to 1.5% Unknown ([stripped-routes.md](stripped-routes.md)). Another 0.4% to 0.6% were decided late.

**`hub-change`.** The hub's bundle of 5.8 MB needs longer than the 250 ms for which its root waits, so 34,233 lookups were answered as awaited, and 105 updates of the other traffic missed.

## 234 machines, second runs

Commit 38812eb has the verifier's retry queues, a young generation of 32 MB on small hosts, and sessions in advance. The machines were new and slower: the hypervisor took 4% to 5% of all CPU time,
against 1% to 2% before. The phases in one site followed those on five continents, without a restart.

| Run | Phase | Decided in 200 ms | p99.9, ms | Without the starved hosts |
|---|---|---|---|---|
| Five continents | 300,000/s | 99.999%, 99.975%, 99.811% | 69, 75, 213 | 99.999% or more; 53, 48, 56 ms |
| | 1,000,000/s | 99.888%, 99.999%, 99.894% | 208, 87, 189 | 99.980% or more; 83, 87, 81 ms |
| | Live only, 300,000/s | 31.7%; 95.1% in two round trips and 100 ms | | |
| | Stripped, another seed | 85.7%, 84.1%, 84.5%; 99.6%, 97.3%, 97.0% in two round trips and 100 ms | | |
| | `hub-change`: other traffic | 99.910%; the last affected route after 3.4 s | 184 | |
| One site | 300,000/s | 99.999%, 99.970%, 99.999% | 44, 67, 61 | 100%; 35, 49, 47 ms |
| | 2,000,000/s | 99.877%, 99.923%, 99.819% | 220, 182, 227 | 99.970% or more; 117, 155, 115 ms |
| | Live only, 300,000/s | 98.716% | 202 | |

**Starved hosts.** Two VMs on five continents, and one in the other run, lost 36% to 54% of their CPU time to the hypervisor. They had 82% to 100% of the misses in each sealed phase below 99.9%.
The host makes that worse: its lookups end after 80 ms, although their answers still arrive, and the live questions that follow cost more CPU time and cross an ocean. One such host sent about 12,000 live
questions in a phase. Accepting a late answer beside the live question would prevent that; it is not built.

Both the build and the machines changed between the two runs, so the lower figures may also be the build's. Hosts collected garbage for about as long at 2,000,000/s (110 to 130 ms in a phase) in half the memory.

**Live only** got worse: 7% of the updates were refused, although the slowest routes were decided in half the time. The relays collected garbage for 223 ms each, against 46 ms, because their heap had
shrunk the young generation as well. `NewSize` now prevents that. The stripped phases already ran with it; the live-only phase on five continents was not repeated.

**Stripped.** A third of the questions were live with this seed, against a fifth before. Sparing the likely provider left two exhausted budgets instead of five or six, and 99.5% of the leaks were proven. Those two still
refused up to 1.7% of the updates.

## 1,000 machines with sealed answers

Commit 896ac7d, one site. The plan was 697 hosts and 300 relays of 2 cores each, but only 1,706 cores were available.

**The first layout failed.** With 300 relays of 1 core, after 100 s most relays had 270 to 298 of their 299 links and some under 100. The few that were looked at had under 3,000 bundles.
One of them had no idle time, lost 24% to the hypervisor, and had 356 half-closed sockets. The likely cause is a reconnection storm: a saturated relay misses its peers' timeouts, and they retry every 200 ms without a backoff,
each time with a TLS handshake. The network's tunnels also open on demand at this size, on the same core. It was not traced, and the run was abandoned. [A later trial](#a-relay-that-is-short-of-cpu) found another cause.

**The second layout** reused the machines: 110 relays of 2 cores, 587 hosts of 2 and 300 of 1. 89 relays filled in 88 to 140 s. The others had not when the readiness timeout of 150 s ended, and one had only 3,553 bundles, probably for the same reason.
Its hosts used their other relay. All machines reported, and no verdict was wrong.

| `mass-reset` | Decided in 200 ms | Median, ms | p99.9, ms | Questions at provers | Machines busy |
|---|---|---|---|---|---|
| 300,000/s, the first traffic | 99.998% | 6.1 | 45 | 0 | 28% |
| 300,000/s | 100%, 100% | 5.9, 5.9 | 33, 29 | 2, 17 | 26% |
| 2,000,000/s | 99.999% | 6.1 | 54 | 208 | 33% |
| 5,000,000/s | 11.0%; 549,000/s | | | 16,370,265 | 53% |

The first traffic's 23 misses were all on one host of 1 core that was still compiling. Release 0.2.0's design reached 91.9% at 2,000,000/s with a median of 80 ms.

**5,000,000/s collapsed.** It asks 55,000 answers a second of each relay, and twice that at the start, where a VM sends about 50,000. Some misses were certain, but from the second second on only 2% were decided.
The hosts made 64,000,000 lookups and questions, of which the relays answered 8,500,000 lookups and the provers received 16,400,000 questions. A lookup that waits 80 ms becomes two live questions through the same relays,
which keeps them saturated. The fix is the one that starved hosts need: treat a relay that is behind as back pressure, and refuse updates instead of asking live. It was built afterwards ([lookup-overload.md](lookup-overload.md)).

The phases with failures and with live questions were left out for lack of machine time.

## A relay that is short of CPU

One relay ran on one core, with the shipped options and `-XX:MaxRAM=4g`. Another process played 299 relays over TLS: they announced 40,000 bundles of 22 KB within 40 s, served them at once, and read
each back once. Signals stopped the relay for 50 of every 70 ms, in place of the hypervisor and the tunnels. That harness is not in the repository.

This gave the symptom of the first layout: all links up, and almost no bundle after 100 s. No link closed, so it needs no reconnection storm, and memory sufficed. There were two causes.

1. Chunks shared one fair queue with all peers' offers, each of which needs a signature check. They waited past their deadline of 5 s, so the relay suspended honest sources and discarded the chunks.
2. Each tick scanned all fetches. That took 27% of the CPU, and the frames got 15%.

| Build, three runs side by side | Bundles after about 100 s | Source faults | Full after, s | CPU, s |
|---|---|---|---|---|
| Before | 210, 394, 492 | 24,523 to 90,114 | 192, 206, 181 | 56, 57, 53 |
| Chunks have their own queue | 15,270, 17,035, 17,558 | 0 | 154, 206, 146 | 46, 48, 45 |
| A tick checks 512 fetches | 920, 10,411, 9,626 | 5,750 to 7,869 | 147, 149, 135 | 44, 44, 41 |
| Both | 17,656, 17,461, 18,600 | 0 | 134, 138, 136 | 41, 41, 40 |

Without the stops, on a core that other builds shared, the fill took 52 to 63 s before and 53 to 69 s after, and only the 349 to 862 faults went away.
The price is that a fill with 40,000 open fetches notices a silent parent up to 8 s later.

The old relay did finish here, since its peers were fast. Among real relays each also waits for starved parents; that this explains the whole failure is an inference, and 300 relays were not run again.
Reconnections got a [backoff](bug-reconnection-without-backoff.md) later.

## Two open results of release 0.2.0

**215 of 40,000 hosts were never asked** in one run of `bench relays`, in which 260 routes missed the deadline. That benchmark sends one-time queries, and a query that is refused as `overloaded` sends no
question and is not repeated. The old report had no reasons, so for that run this is an inference. An overloaded run with 4,000 hosts showed the effect: 2,263 refusals, and 634 hosts asked.
Without a refusal all 4,000 were asked ([transport-deletions.md](transport-deletions.md#sessions-in-advance-are-back)). The size 40,000 was not run again.

**A rolling restart left 6 of 622,200 updates undecided**, across two sites with loss. It was repeated at 8d64d4c: 4 hosts, 4 relays and 3 replicas of 2 cores, 80 ms and 0.1% loss between the sites, 6,000 networks,
`steady` at 3,000/s for 240 s with one new hop an update, and SIGTERM for each process in turn. One run each.
A lab's process had no shutdown hook then, so each stop was a crash.

| Condition | Undecided of 720,000 | Decided late |
|---|---|---|
| Sealed | 0 | 962, nearly all in the 400 ms in which a stopping host's routers moved |
| Live only | 1,783, all timeouts | 1,150 |
| Live only at 38812eb, where a lab's process drains as the release does | 102, all timeouts | 15 |

Sealed answers remove the result, since no answer depends on a distant process. A live question that is in flight to a crashed process is repeated only after its timeout, too late for the deadline.
An orderly stop leaves up to 45 misses for each host or relay. A question that is already crossing to a stopping host is bounced there, so its standby answers a round trip later, and two round trips of 80 ms leave almost nothing of the deadline.
That fits the 6 of release 0.2.0, but no single question was traced.

# The batch pipeline and the lookup window

The method is that of the previous part. No verdict was wrong.

## 30 machines, five continents

Commit 72a28ff: 16 hosts of 2 cores, 11 relays of 3 and 3 replicas of 2. One phase each, in one federation.

| Offered, updates/s | 500,000 | 800,000 | 1,200,000 | 1,800,000 | 3,000,000 |
|---|---|---|---|---|---|
| Decided in time, updates/s | 499,900 | 779,000 | 944,000 | 868,000 | 644,000 |

The hosts were the limit, and no question went to a prover. A relay served 120,000 lookups/s, so the earlier estimate of 50,000 for a VM was too low for 3 cores.

A host of 5,000 networks on 2 cores marks its heap almost continuously, because its options keep the heap fuller than the threshold that starts a cycle.
Free ratios of 45 to 70% in place of 10 to 30% were set at run time on every second host, and then on the others. The pauses of three phases summed to 108 ms on
a mean host against 117 ms. That is too little for the memory, so the options stay.

## 234 machines, third runs

Commit 6fb0fee. The federation was started anew for five continents, for stripped routes and for one site. The hypervisor took 3% to 7% of all CPU time.

| Run | Phase | Decided in 200 ms | p99.9, ms |
|---|---|---|---|
| Five continents | 300,000/s | 100% three times | 35, 37, 41 |
| | 1,000,000/s | 99.809%, 99.999%, 99.942% | 246, 69, 125 |
| | Live only, 300,000/s | 46.1%, 46.2%, 45.6%; 99.856%, 99.913%, 99.861% in two round trips and 100 ms | |
| | Stripped, 300,000/s | 93.1%, 92.2%, 92.5%; 99.995%, 99.533%, 99.501% in two round trips and 100 ms | |
| | 8 hosts, 2 relays and the leader paused: the other routers | 100% three times; outages of 800, 600 and 600 ms | 51, 43, 42 |
| | Asia cut off: the other continents | 99.999%, 100%, 100% | 65, 40, 28 |
| | `hub-change`: other traffic | 99.870% | 186 |
| One site | 300,000/s | 100% three times | 46, 39, 41 |
| | 2,000,000/s | 99.985%, 99.942%, 99.918% | 124, 171, 175 |
| | Live only, 300,000/s | 99.721%, 99.972%, 99.971% | 199, 156, 147 |
| | The same failures | 100%, 99.996%, 100%; outages of 600, 900 and 600 ms | 51, 66, 33 |

**Starved hosts** again had nearly all misses of the resets without faults: 9,492 of 9,550 in the worst phase at 1,000,000/s were on two VMs that lost 51% and 62% of their CPU time.
All misses at 2,000,000/s were on VMs that lost 49% or more.

**Live only** rose from 95.1% to 99.86% within two round trips and 100 ms, since at most 0.24% of the updates were refused instead of 7%. The rest was not traced.

**Stripped.** One budget ran out in the first phase and three by the third, and the proven leaks fell from 99.88% to 99.20% ([stripped-routes](stripped-routes.md)).

**`hub-change`** now misses for the other traffic, where it had 99.91% and 99.95%. The relays answered 58,146 lookups as awaited while the hub's bundle spread, and the hub got 6,570 live questions.
289 of the 295 misses fell in the four seconds of the change. A new update cannot wait for a bundle, and its live question crosses an ocean. The peer claims of the removed link are also asked live, by
each verifier. The questions were not counted by kind.

## 500 machines

Commit e8455b9, one site. 1,000 machines were planned, but only 500 were available: 357 hosts of 2 cores, 140 relays of 3 and 3 replicas of 4. All became ready, every relay had every bundle, and all reported.
The hypervisor took 6% to 9% of the CPU time.

| `mass-reset` | Decided in 200 ms | p99.9, ms | Machines busy |
|---|---|---|---|
| 300,000/s, from the first traffic on | 100% three times | 55, 51, 45 | 20% |
| Live only, 300,000/s | 98.688%, 98.672%, 98.568% | 203, 196, 200 | 37% |
| 2,000,000/s | 99.965% | 81 | 30% |
| 5,000,000/s | 99.911%, 99.891%, 99.870% | 181, 204, 212 | 40% |
| 18 hosts, 2 relays and the leader paused: the other routers | 99.995%; an outage of 850 ms | 75 | 19% |

**5,000,000/s no longer collapses**, and provers got at most 0.005% of the questions. This does not show that back pressure works: the relays had 420 cores instead of 220, and were not overloaded.
The misses were on 6 to 16 hosts. In the last two phases, the five with most misses had lost 39% to 58% of their CPU time; in the first, one host that was 86% busy had most.

**Live only gets worse with more relays**, from 99.7% among 81. The hosts of two relays had 31% to 62% of the misses, and 36% to 67% fell in the first second. The cause was not traced.
