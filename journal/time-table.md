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
