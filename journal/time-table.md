# Where the time goes: release 0.4.0 on 500 machines, and the table that every benchmark prints

## The run

Commit 3ab47e1d, `mass-reset` for 5 s on 40,000 networks, with cold verifiers, link tokens and sealed answers. A model ran it before the work on 0.5.0 began,
and it was not repeated. Each row is one run, and no verdict was wrong. 1,000 machines were asked for and 500 were available: 427 hosts of 2 cores with one standby
for each network, 70 relays of 3 cores and 3 replicas of 4, in one site, with packets of 1,500 bytes, on JDK 17. Their network is tunnelled on their own cores, each
host also ran its load generator, and the machines' speeds differed by up to a factor of 2. Half and 90% of them were ready after 40 s, and the last after 70 s.

### The limit

| Resource | Count | Updates/s |
|---|---|---|
| The relays' links | 70 × 1,765 Mbit/s, the most that one sent, ÷ (1.22 answers × 720 bytes) | 17,600,000; half of that in a reset's first 100 ms, which ask twice the mean |
| The hosts' cores | 854 ÷ (1.22 questions × 2.0 µs) | 350,000,000 |

One request needs at least a round trip to a relay, 2 ms. The highest passing rate was **8,000,000 updates/s, 2.2 times below the limit**: its 40,000,000 updates
took the 5 s over which they were offered, where the links needed 2.3 s.

The 2.0 µs are a roofline from C loops on a Xeon of 2.3 GHz with AVX-512: 0.78 for the key, the cipher and the Merkle path, 0.60 for TLS, system calls and copies,
0.17 for the relay's lookup, and an estimated 0.44 for tables and codecs. The release needed 14.3 µs on that machine.

### Phases

A host has finished when its last result has arrived. It is *starved* if the hypervisor withheld over a quarter of its time.

| Updates/s | In 200 ms | p50, p99, p99.9 ms | Finished, ms: half, 90%, last | µs a question | Why the last were last |
|---|---|---|---|---|---|
| 300,000, worst of three | 99.993% | 5.5, 28, 69 | 5,003, 5,009, 5,040 | 200 | Slower machines: every miss was on a starved host |
| 2,000,000 | 100% | 5.7, 27, 58 | 5,006, 5,014, 5,057 | 62 | |
| 5,000,000 | 99.989% | 7.3, 46, 126 | 5,008, 5,019, 5,073 | 35 | The same |
| 8,000,000 | 99.936% | 11, 66, 173 | 5,010, 5,024, 5,169 | 28 | 24 starved hosts had 97% of the misses |
| 16,000,000 | 94.0% | 23, 238, 363 | 5,022, 5,067, 5,327 | 21 | Relays at 94% of their links, and loops waiting for a core; starved hosts had 29% |
| 300,000, live questions | 99.51% | 46, 166, 204 | 5,038, 5,051, 5,096 | 169 a message | Waiting for others: 360 hosts had misses |
| 1,000,000, live questions | 97.06% | 62, 189, 260 | 5,092, 5,140, 5,249 | 73 a message | Waiting for others: every host had misses |
| 2,000,000, while 5% of the hosts, 2 relays and the leader pause: other routers | 99.916% | 6.1, 40, 181 | 5,007, 5,016, 5,092 | 60 | Starved hosts |
| The paused hosts' routers | 88.7% | 9.8, 684, 745 | | | A fault: they moved after 700 ms |

### The machines' time

Percent of all cores, from 0.5 s to 4.5 s of a phase. The kernel's part is nearly all sending and receiving.

| Updates/s | Machines | User | Kernel | Disk | Idle | Stolen | Event loops: running, waiting for a core | Load generator | JIT, GC | Mbit/s sent |
|---|---|---|---|---|---|---|---|---|---|---|
| 300,000 | Hosts | 10 | 10 | 1 | 73 | 7 | 7, 2 | 4 | 1 | 1 |
| | Relays | 6 | 20 | 0 | 64 | 11 | 6, 1 | | 0 | 43 |
| 8,000,000 | Hosts | 30 | 20 | 2 | 43 | 6 | 21, 16 | 9 | 3 | 7 |
| | Relays | 14 | 30 | 0 | 47 | 9 | 13, 2 | | 0 | 784 |
| 16,000,000 | Hosts | 48 | 23 | 1 | 22 | 6 | 31, 34 | 11 | 7 | 12 |
| | Relays | 22 | 35 | 0 | 32 | 11 | 21, 4 | | 0 | 1,656 |
| 1,000,000, live | Hosts | 20 | 16 | 2 | 55 | 8 | 16, 9 | 4 | 1 | 28 |
| | Relays | 17 | 40 | 0 | 33 | 11 | 14, 5 | | 0 | 320 |

The replicas were 74 to 85% idle. Those samples could not tell whether an idle host awaited an update or an answer.

With 48 hosts on 2 relays, which is closer to production's ratio, 200,000, 300,000, 600,000 and 1,200,000 offered updates/s gave 200,000, 271,000, 235,000 and **14,800** in time.
At the last rate the hosts sent 13,900,000 lookups and questions for 278,000 answers, and called 2,100,000 updates `unreachable` while every process ran.

### What we chose from it

| Finding | Kind | Work |
|---|---|---|
| On many machines the relays' links end the job | Busy | A shorter answer, and warm restarts |
| On one machine the verifier loops' user time ends it, and 5.6 of 14.3 µs are bookkeeping | Busy | New tables |
| Past the relays' capacity, a slow lookup becomes more work for the same relays | Collapse | Shares, and no escalation |
| Starved and paused hosts have the misses | Tail | Repeat overdue updates at the standby |
| Live questions take 46 ms over round trips of 2 ms, on idle machines | Waiting | Trace the pacing |

## The table in `bench` and `deploy merge`

That run needed a sampler beside each machine and a script that located the phases by the relays' traffic. Now each phase's report has the table.

| Option for a loop's time | Why or why not |
|---|---|
| An outside sampler of `/proc`, as above | Cannot say what a sleeping loop awaits |
| Timestamps around every poll, in the product | Exact, but production would pay for them, and time in `epoll_wait` includes waiting for a core |
| The load generator's outstanding updates | Says only that some loop of the host is waiting, which at these rates is always true |
| **The kernel's accounting, and samples of sleeping loops in the lab's own process** | Chosen. User time, kernel time and the wait for a core are exact. Every 23 ms a thread reads each loop's state, and asks whether it has questions in flight |

The sampler starts with the first request for counters, so production never runs it. Its limits:

- The shares cover the whole phase, and not only up to the 90% mark. In the run above that mark was within 5% of the end.
- "Work wait" is the remainder, so it also holds the samples' error: about 2 points for 2 loops and 5 s.
- A loop that the garbage collector has stopped counts as asleep, and the sampler is stopped with it. The pauses are printed separately.
- The processor limit uses the one roofline above on every machine. The bandwidth limit needs `--relay-mbit`, because a link's rate cannot be read from inside a virtual machine.
- A cause for the last hosts is a comparison with the median host: a fault, then 1.25 times the withheld CPU time, the updates or the pauses. Without any, the host waited for others or was merely last.

## After the new tables, admission and relay shares

**Questions that one machine cannot answer.** Does the main job run at 100,000 networks, with hosts that no longer probe each other and relays that divide their links?
Which resource ends it now? And does the rate hold past the capacity of two relays on a real network, where 0.4.0 fell to 14,800 updates/s?
The layouts are the two above, so that the figures compare.

### 100,000 networks on 500 machines

Commit 32a2f3f0, with the machines, standbys and conditions of the first run. We asked for 500, to keep that layout. Each row is one run, and no verdict was wrong. One host did not finish
planning its load in time, so 426 offered theirs. Half of the machines were ready after 75 s, 90% after 125 s and the last after 174 s; the last were relays, which each fetched 2,444 MB.
The hypervisor withheld 9 to 15% of the time, against about 7% before.

The limit is the relays' links: 70 × 1,765 Mbit/s ÷ (1.22 answers × 790 bytes) = **16,000,000 updates/s**. The hosts' cores would allow 350,000,000.

| Updates/s | Least time, s | In 200 ms | p50, p99, p99.9 ms | Finished, ms: half, 90%, last | µs a question | The last 42 hosts had |
|---|---|---|---|---|---|---|
| 300,000 | 0.15 | 99.951% | 9.1, 50, 135 | 5,007, 5,018, 5,132 | 308 | 38: less CPU time |
| 2,000,000 | 0.7 | 99.69% | 10, 82, 276 | 5,011, 5,028, 5,184 | 84 | 32: less CPU time |
| 8,000,000 | 2.5 | 95.4% | 18, 264, 391 | 5,019, 5,037, 5,317 | 41 | 40: less CPU time |
| 12,000,000 | 3.8 | 87.8% | 36, 270, 379 | 5,027, 5,107, 5,331 | 32 | 42: less CPU time |
| 16,000,000 | 5.0 | 65.5%, or 10,450,000/s | 100, 301, 537 | 5,119, 5,216, 5,461 | 27 | 23: less CPU time |
| 33,000,000 for 3 s; a load generator started 714 ms late | 6.2 | 24.0%, or 7,900,000/s | 126, 299, 528 | 3,197, 3,238, 3,561 | 30 | 21: less CPU time |
| 2,000,000, while 5% of the hosts, 2 relays and the leader pause: other routers | 0.7 | 99.86% | 9.3, 65, 226 | 5,010, 5,025, 5,288 | 72 | 6: the fault; 30: less CPU time |
| The paused hosts' routers | | 84.5% | 17, 774, 942 | | | |

| Updates/s | Loops of | Computing | Sending | Disk | Waiting for: a core | Answers | A batch | Work | Machines: user, kernel, idle, stolen |
|---|---|---|---|---|---|---|---|---|---|
| 300,000 | Hosts | 6 | 3 | 0 | 6 | 32 | 1 | 52 | 16, 12, 58, 14 |
| | Relays | 14 | 11 | 0 | 9 | | 15 | 52 | 11, 21, 50, 19 |
| 8,000,000 | Hosts | 18 | 4 | 0 | **30** | 30 | 8 | 11 | 40, 19, 31, 10 |
| | Relays | 29 | 18 | 0 | 13 | | 34 | 6 | 21, 29, 37, 14 |
| 16,000,000 | Hosts | 28 | 5 | 0 | **45** | 8 | 4 | 11 | 55, 22, 14, 9 |
| | Relays | 42 | 24 | 0 | 16 | | 8 | 10 | 27, 37, 26, 11 |

**This is worse than 0.4.0's table:** only the lowest rate passed. The hosts' loops waited longer for a core than they ran, and each host compiled for about 1.5 s in every fast phase.
The two runs differ in machines, size and build, so we compared the builds on one small set of machines.

### Side by side, at the same load for each host

48 hosts, 8 relays and 3 replicas; 40,000 networks, no standbys. 900,000/s is the load of 8,000,000/s above. The builds alternated. Cells are the share in 200 ms, in percent.

| Build | 225,000/s | 900,000/s | 1,350,000/s | 1,800,000/s | Hosts' µs a question at 900,000/s | Hosts' compilation in the first phase, s |
|---|---|---|---|---|---|---|
| 0.4.0, three runs | 99.99, 99.83, 99.98 | 99.4, 99.1, 98.9 | 95.4, 96.5, 95.0 | 87.7, 80.0*, 73.4* | 26.1, 26.2, 26.7 | 14, 20, 19 |
| 32a2f3f0, one run | 99.98 | 98.2 | 94.4 | 84.1 | 32.6 | 86 |
| 3973c090, two runs | 99.99, 99.997 | 99.5, 99.4 | 96.4, 93.1 | 89.4*, 86.1 | 27.6, 28.5 | 35, 38 |

\* A load generator started late.

So part of the loss was a regression: the [shorter warm-up](node-start.md) left code uncompiled, which 3973c090 fixes for hosts of many networks. Part was the machines, on which 0.4.0 also misses
the load that it passed before. With the fix the builds are level within the spread, and the new one still uses about 6% more CPU time on hosts of 2 cores. The run on 500 machines was not repeated.

`transit-failure` at 500,000/s on those 59 machines, with 3973c090, decided 99.999% of 4,999,854 loaded routes in time, and all 988,328 updates of the failure.

### Two relays as the limit

The same 48 hosts on 2 relays; one run each. Cells are updates a second in time. The load generators started late at the highest rate.

| Offered | 200,000 | 300,000 | 600,000 | 1,200,000 | 3,000,000 |
|---|---|---|---|---|---|
| 0.4.0 | 193,600 | 189,100 | 12,400 | 1,200 | 2,200 |
| 32a2f3f0 | 185,800 | 233,000 | 190,800 | **250,800** | **188,800** |

The collapse is gone, and no update was `unreachable`, against up to 1,000,000 in a phase. Neither build passed 200,000/s here.

### What follows

- **Hosts of 2 cores are busy with fixed costs, not with questions.** At 8,000,000/s their loops ran for 22% of the time while the machines were 58% busy. The tunnels, the load generator and the compiler take the rest, and the loops queue behind them.
- **The tail is still starved hosts.** Only a repetition at the standby can hide them.
- **At low rates a loop awaits answers for a third of its time,** with a median of 9 ms over a round trip of 2 ms. That has not been traced.
- **The shorter answer is the next step for both limits:** it halves the relays' bytes, and the hosts' TLS and copies.
- A wrong guess in the table itself: it summed all interfaces, and so counted tunnelled bytes three times. It now takes the busiest one. The least times above are computed from the questions.
