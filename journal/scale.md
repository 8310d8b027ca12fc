# From 16 to 1,000 machines

Every run is listed, in order. All used VMs (AMD EPYC, JDK 17) whose network runs through tunnels on their own cores, 40,000
networks unless noted, 5 log replicas and no link tokens. No collected report had a wrong verdict. Shares are of updates decided within
200 ms. These runs are of the mesh, which [relays](relays.md) replaced. [docs/reference/scale.md](../docs/reference/scale.md) has the current figures, and [questioning.md](questioning.md) the runs with delay.

## 16 hosts of 2 cores

| Run | Change | Result |
|---|---|---|
| 1 | First traffic | `mass-reset` 300,000/s 83.7%; 600,000/s 57.5%; 1,000,000/s 41.6% (416,000/s decided) |
| 2 | With `top` running | 300,000/s 75.1% |
| 3 | Load generator on C1 only | 300,000/s 85.4%; 450,000/s 65.5% |
| 4 | As 3, and a link writes at most every 15 ms | 300,000/s 90.7%; 450,000/s 75.1% |
| 5 | Resets, flood and loss on other machines | Failed: copying the files took longer than the lead time, and the workers refused the past start time |
| 6 | Lower rates, first traffic, start 13 s late | 100,000/s 94.4%; 150,000/s 97.9%; 200,000/s 97.1%; 250,000/s 94.0% |
| 7 | `steady`, `question-flood`, `hub-change` | See [the figures](#figures-of-the-first-round) |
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
| 10 | `question-flood`, `steady`, `hub-change`: see [the figures](#figures-of-the-first-round) |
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

## Figures of the first round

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

# Second round: pacing, backoff and admission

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
