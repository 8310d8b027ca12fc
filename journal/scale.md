# From 16 to 1,000 machines

Every run is listed, in order. All used VMs (AMD EPYC, JDK 17) whose network runs through tunnels on their own cores, 40,000
networks unless noted, 5 log replicas and no link tokens. No collected report had a wrong verdict. Shares are of updates decided within
200 ms. [docs/scale.md](../docs/scale.md) has the current figures, and [questioning.md](questioning.md) the runs with delay.

## 16 hosts of 2 cores

| Run | Change | Result |
|---|---|---|
| 1 | First traffic | `mass-reset` 300,000/s 83.7%; 600,000/s 57.5%; 1,000,000/s 41.6% (416,000/s decided) |
| 2 | With `top` running | 300,000/s 75.1% |
| 3 | Load generator on C1 only | 300,000/s 85.4%; 450,000/s 65.5% |
| 4 | As 3, and a link writes at most every 15 ms | 300,000/s 90.7%; 450,000/s 75.1% |
| 5 | Resets, flood and loss on other machines | Failed: copying the files took longer than the lead time, and the workers refused the past start time |
| 6 | Lower rates, first traffic, start 13 s late | 100,000/s 94.4%; 150,000/s 97.9%; 200,000/s 97.1%; 250,000/s 94.0% |
| 7 | `steady`, `question-flood`, `hub-change` | See docs/scale.md |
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
| 10 | `question-flood`, `steady`, `hub-change`: see docs/scale.md |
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
