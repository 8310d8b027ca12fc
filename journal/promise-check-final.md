# The final promise check of 0.5.0

**Commit `18e9ec5d` passed all four schedules: no violation in 5,233,993 results.** Each schedule ran once on it. A model that wrote none of the product listed the promises, ran the check and wrote this entry. No person reviewed it.

## Promises

| Source | Promise | What the history had to show |
|---|---|---|
| Brief, P1 | `invalid` only for a true leak, and `valid` only for a valley-free path | Each verdict and `leak_proven` follows from its citations |
| Brief, P2 | Each hop cites an epoch, and nothing is guessed | Each citation is true in a submitted epoch, with one epoch for each network |
| Brief, P3 | An acknowledged commitment is saved, and all readers agree | Reads at each replica are linearizable. An epoch has one policy and one root |
| Brief, P4 | A change counts after 30 s | No result, watched or not, depends on an older epoch |
| Brief, P5; G1, G3, G4 | No answer off the path, and refusals past the budget | At most 8 charges for a network. No peering without a token, and no route with tokens lacks budget |
| G2, G5 | Outcomes and timing hide neighbors; no route drains a budget | No significant excess over odds of 4/3. A route costs two subjects, once |
| Brief; standby hosts | A verdict in 200 ms, also while a host, relay or replica fails | 99.9% in time in each period, and a failover within 1 s |
| Registers | Any host takes changes, in one order, and none that was acknowledged is lost | Policy changes are atomic and linearizable. Reads have each acknowledged enforcement setting, also after all hosts lose their disks |
| Registers | Blocks and rotations apply at all hosts, and no old disk undoes them | No answer, private read or replaced key after the documented delay |
| Head reads | Relays are not trusted with the log | Every other promise, while all relays lie |
| Saved caches | A restart is warm, and a saved answer counts only for its epoch | Verdicts at a host that starts in isolation; P2 and P4 after an old disk |
| Holds | A stale log releases no rejection, and adds none | `leak_held` for exactly the watched routes that were rejected |
| Repeated updates | Any host of a network may decide an update | A repetition's result passes the same checks |
| Reports | Members hear of leaks, and only the documented recipients do | Each report follows from a watched route. At the end, a leaker's hosts have the accusations of its listed neighbors |
| Stream protocol | One result for each request; progress | None missing or unrequested. At the end each host takes a change, and each watched route is decided |

## Method

`promises/run-local DIRECTORY [SCHEDULE]` ran 24 JVMs on loopback: three replicas, three relays, and eight networks on two or three hosts each. The recorder shares no code with the product. It offered 5,000 updates/s, open loop, and a quarter of them bypassed the cache.
It also watched 997 routes, changed policies at all hosts at once, and guessed at each budget. Latency counts from the scheduled time.

The machine had 32 cores of an AMD EPYC and JDK 17.0.15, and was reserved for these runs, which followed each other. It was 61% idle, and 1.6% of its time was stolen.

A period is a fault with 15 s of recovery, or the time between two. Availability covers the updates to machines that the fault leaves working. An outage, in which the manual promises no verdict, is checked for safety only.

## Results

| | Default | `relays` | `caches` | `disks` |
|---|---|---|---|---|
| Faults | Kills, pauses of 35 s, old and empty disks, a log outage, a restart of everything | Replayed, forked, withheld, altered, delayed and dropped reads | An isolated start, an old disk, a log outage | All hosts on empty, old and again empty disks |
| **Violations** | **0** | **0** | **0** | **0** |
| Results | 2,130,471 | 1,234,511 | 1,034,949 | 834,062 |
| Proofs | 2,194,845 | 1,401,053 | 875,764 | 844,193 |
| Periods checked for availability | 17 | 8 | 7 | 4 |
| In time, in the worst of them | 100% | 100% | 100% | 100% |
| Longest failover, ms | 597 | 75 | 86 | |
| Policy changes: acknowledged, sent | 1,557, 1,680 | 1,164, 1,166 | 728, 790 | 718, 797 |
| Log reads | 416 | 346 | 238 | 221 |
| Reads of a changed setting | 1,102 | 772 | 446 | 463 |
| Blocks, token, credential and key rotations | 9, 9, 6, 2 | 6, 6, 1, 1 | 4, 4, 1, 1 | 4, 4, 1, 1 |
| Held results | 1,600 | 0 | 1,749 | 0 |
| Repeated updates | 7,782 | 67 | 9,713 | 10,474 |
| Listed reports | 6,267 | 4,902 | 2,890 | 2,591 |

The isolated host decided 496 results from its saved answers.

**What missed, without breaking a promise.** The outages of all replicas and relays, for 30 and 35 s, had 64.2% and 61.7% in time. After the restart of everything, the last miss came 10 s after the kill.
In the default schedule, hosts that had just returned missed 19 updates, which the checker counts and does not judge.

## Failures before this commit

[The entry on the last changes](testing-last-changes.md) has the details.

| Build | Machine | Failure | Outcome |
|---|---|---|---|
| `f5af96fc` | Two or three schedules at once | Availability in four periods, with 99.75 to 99.897% | One was a race in the product, fixed in `08e92ec6`. Three coincided with stalls of the recorder itself |
| `f5af96fc`, `7efce78c` | A load of up to 160 | Availability in eight periods each | Not traced one by one; the recorder stalled for up to 324 ms |
| The product of `f5af96fc` | | 118 accusations without a cause | A bug, fixed in `657082a7` |
| `7efce78c` | | 7 missing accusations | An error of the new check, which now exempts a provider that the accused has dropped. Its author corrected it, and no other model checked that |

At `c03551d8`, `relays` passed at 1,000 updates/s, with 295,529 results. So did `bench faults --standbys 1 --networks 1500 --rate 20000 --no-deadlines --no-warm-up --seed 9202` with nine kinds of fault, in 3,086,306 results.

## What this does not show

- **Scale and speed.** Eight networks at 5,000 updates/s, on one machine, without delay, loss or partitions. The brief's flood, hub change and collusion have their own benchmarks.
- **The optimizing compiler in hosts.** These hosts run without it and without a warm-up, so the check cannot find a [miscompilation](bug-miscompiled-peer-lock.md). `bench faults` last ran on `c03551d8`.
- **The product's client.** The recorder repeats updates by itself, over version 2 of the stream protocol. `FailoverClient` and version 3's stale mark are not in this history.
- **That the race is gone.** It showed in one earlier run, so one pass says little. Its own tests cover the fix.
- Lying members, lies about sealed answers, real routers, and subtle timing channels: a run has about 400 answered guesses, timed in milliseconds.
- The checks of reports and settings fail on planted histories, and the first found a real bug. No planted fault of the product has tested the second.
