# Why live questions collapsed past the relays' capacity

## Problem

On 59 machines, three times a load that passes left 5 to 13% of the updates in time ([live-questions](live-questions.md)). A lab of 6 hosts had not reproduced it.

**Question that one machine cannot answer.** Does the fix below hold on those 59 machines, whose limit is packets and not bytes?

## Method

`LiveOverloadSimulation` runs the real verifiers, endpoints, relays and provers in virtual time. Each of three relays sends through one queue of limited bandwidth, and adds 3 ms. Hosts have two event loops and no standby.
The routes are cold and need about 2.8 questions each. Every cell is one run of seed 1; a run replays exactly only under the test's class loader.

**What the lab had lacked was a small share.** The collapse depends on the answers a second that one event loop can get. On the 59 machines that was a few thousand; the window's constants were made for 100,000.

## Causes

1. **The window could not be small enough.** Its floor of 256 is 430 ms of queue at 600 answers a second.
2. **It reopened at once.** When the delay fell below 60 ms, the window returned to 2,500 questions, and the whole backlog went out.
3. **Retries ignored it.** When no new path waited, up to 4,096 retries of failed routes began. A trace showed 1,360 open questions beside a window of 24.
4. **Every late reply started a comparison of routes.** Under general congestion all replies are late. The comparisons send probes, choose detours by noise, and repeat all open questions there.

Updates in time, at three times the capacity, with 12 hosts. The columns are the bytes a millisecond of each relay.

| Change | 12,000: of 90,000 in 2 s | 4,000: of 37,500 in 2.5 s |
|---|---|---|
| None | 25,839 | 1,388 |
| A floor of 16 alone | 9,698 | 2,162 |
| And the window stays narrow while paths wait | 32,169 | 7,568 |
| And retries need room in the window | 37,177 | 7,471 |

The floor alone is worse in one column: it drains the queue sooner, so the bursts come more often. The reverse is why an earlier trial of the second change alone had shown no gain.

With 6 hosts and colder caches, on top of those three:

| Change | 6,000: of 31,500 in 1.75 s | 2,000: of 12,000 in 2 s |
|---|---|---|
| None | 8,584 | 2,517 |
| No host counts as persistently late | 8,689 | 2,487 |
| No guaranteed retries | 9,608 | 2,717 |
| **Routes are compared only after a reply that took twice the median** (chosen) | 12,349 | 3,488 |

All four changes together, with the peak rule below that was then dropped, as updates in time each millisecond:

| Hosts; answers a second for each loop | A rate that passes | Offered | Before | After |
|---|---|---|---|---|
| 6; 2,500 | 6 | 18 | 2.6 | 7.2 |
| 6; 700 | 2 | 6 | 0.3 | 1.7 |
| 12; 600 | 5 | 13 | 0.5 | 2.7 |
| 48; 550 | 13 | 39 | 3.1 | 9.7 |

A pause of all relays for 120 ms at 80% of the capacity cost 10,107 updates before and 6,544 with the first three changes and a target of 60 ms. Far below the capacity it cost 50 before, and 50 with the variant in the next section's first row.

## On 59 machines

48 hosts of 2 cores and 8 relays of 3, 40,000 networks with a standby and without sealing, 1,500-byte packets. `mass-reset --condition live-only` for 4 s, with cold verifiers, in the table's order. No verdict was wrong.

| Updates/s | In time | Earlier build, on other machines | p50, p99 ms | Misses in the first second | Questions at provers for each one sent |
|---|---|---|---|---|---|
| 34,000, the first traffic | 99.855% | 99.999% | 21, 125 | 100% | 1.02 |
| 112,000 | 98.59% | 99.979%, 100% | 34, 186 | 65% | 1.03 |
| **336,000** | **95.5%** | 13.1%, 4.7% | 47, 198 | 94% | 1.03; earlier 1.38, 1.33 |
| 112,000 | 99.970% | | 29, 119 | 41% | 1.01 |
| 200,000 | 99.70% | | 32, 137 | 91% | 1.01 |
| **336,000** | **96.4%** | | 43, 204 | 92% | 1.03 |

**The earlier build did not run on these machines,** and it also had an earlier client, so the gain is not this change's alone. The hypervisor withheld 14 to 18% of the time, against 2 to 4% then, which may explain the worse rows at low rates.
After its first second, 336,000/s had 99.6% in time. So that rate is about the capacity, and **three times the capacity has run only in the simulation.**

## Why 500 machines take 45 ms

This is inferred and not fixed. A round passes four polls of relays, and a loop's poll interval follows its busy share.

| | Peers of a relay | Relay loops busy, with waits for a core | Interval by the rule | Median |
|---|---|---|---|---|
| 59 machines, 112,000/s | 7 | 61% | 4.3 ms | 23 to 24 ms |
| 500 machines, 1,000,000/s: the same updates for each relay | 69 | 75% | 5.6 ms | 79 ms |

The intervals explain only about 3 ms of that, and the lookups that missed first 3 to 5. At 300,000/s a link between two of 70 relays carries about one message in 5 ms each way, so nearly every message is a packet of its own at each hop, in tunnels that run on the relays' cores.
That run also followed an overload, began with every pair's key agreement, and had 94 to 98% of its misses in the first two seconds, where the four causes above apply.
`bench relays` with 6 hosts and 1,500 questions/s for each relay had a median of 3.2 to 3.5 ms with 4 relays and 22.5 ms with 20, at 3 to 4.5 TCP segments a question. Both ran on 10 cores, so the second also had less CPU time for each process, and this separates nothing.

**The goals of 15 ms, and of 99.9% at 1,000,000/s on 500 machines, stay missed.** The next experiment is 70 relays with few hosts. If the mesh is the cause, hosts should prefer the same few pairs of relays, so that messages share packets.

## What failed

| Option | Result |
|---|---|
| The assumed rate grows exponentially with the unused delay | No better than the measured rate, which already grows by the ratio of target to delay. The median hid one congested relay, and a window grew to 460 |
| A target of 50 or 35 ms in place of 70 | Up to about 40% more in time. Rejected: where busy relays add 55 ms without any queue, the window would shrink to its floor after one stall and stay there |
| The rule of twice the median also for a host's peak delay | No gain without standbys, and not measured with them |

## What remains

Below about 1,000 answers a second for each loop, half to four fifths of the capacity is in time. A path takes two or three rounds there, the relays' queues are uneven, and the delay spreads 30 ms around its target of 70.
A lower target needs the delay without any queue, which a host cannot measure under batching. Grants from the relays, as for lookups, would supply it. `LiveOverloadTest` has this case as an expected failure.

The first 300 ms of an overload are also lost in part, since the window assumes a high rate until the median has reached 85 ms.

## The small window at full size

**Question that one machine cannot answer.** On 500 machines, live questions did far worse than before this change ([time-table-final](time-table-final.md)). Is that the window, or the slower machines?

By reading, the window was the suspect: where the delay without any queue exceeds the target of 70 ms, it shrinks to its floor. So two builds ran on the same 216 machines, the earlier window first:
183 hosts of 2 cores and 30 relays of 3, with 20,000 networks, standbys and 1,500-byte packets. Both are 18e9ec5d, one with the `AdmissionController` of f5af96fc. Each cell is one live-only phase of 4 s, with 4 to 5% of the time stolen and no wrong verdict.
The first two rates give each host and relay the load of 300,000 and 1,000,000/s on the 500 machines.

| Updates/s | Earlier window: in time; median | Present window |
|---|---|---|
| 130,000, the first traffic | 94.2%; 36 ms | 96.7%; 34 ms |
| 430,000 | 99.77%; 46 ms | 99.47%; 46 ms |
| 860,000 | 53.7%; 123 ms | **70.2%**; 111 ms |
| Five continents, 43,000 | Did not start | 43.4%, of a physical limit of 55.3% |
| Five continents, 130,000 | | 41.4%, of 60.6% |

**The guess was wrong at this size.** The windows are level below the capacity, and the present one is better above it, so it stays. The median at equal load rose with the relays: 23 ms with 8, 46 ms with 30, and 79 to 89 ms with 70, each on other machines.
That supports the mesh as the cause. It does not clear the window at 70 relays, where the median passes 70 ms, nor between continents, where this build is 12 to 19 points below the limit and an earlier one on 12 relays was 4 to 7.

Nearly all misses of the first phase were in its first second, which has every pair's key agreement.

**The second start failed, and that is a new bug.** It began from empty disks with the distances in place, so the three replicas were 90 to 220 ms apart, with 0.1% loss. After 200 s only 9,307 of the 20,000 networks had committed, the count
had not moved in the last 15 s, and hosts logged that the log had no leader. Both earlier starts, without distance, and their three phases took under 2 minutes each. The replicas' own logs were not kept.
The likely cause is that entries of 1 MiB share a connection with the heartbeats, and CUBIC carries about 300 KB/s there, so a follower hears nothing for longer than its timeout. The earlier runs between continents with registers had started before the distance was set.
It was not reproduced, and has no test.
