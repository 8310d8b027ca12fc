# Lookups at overloaded relays

## Problem

On 1,000 machines, 5,000,000 updates/s asked the relays for a little more than they could send, and only 11% were decided in time ([scale](scale.md#1000-machines-with-sealed-answers)).
A lookup ended as a miss after 80 ms although its relay was still delivering. The live questions that followed crossed the same relays, which made more lookups late.

## Design

- **Progress restarts the timeout.** A relay that sends 32 results in 80 ms is busy, and its lookups wait, for a second at most. A slower one has failed, and they end after 80 ms as before.
- **The window follows the relays.** It grows with timely results and decays while lookups wait 30 ms beyond the [base delay](#the-base-delay), between 64 and 2,048 lookups. The verifier defers or refuses the rest.
- **Results come in order**, so a lookup that a relay skips is a miss at once. A relay cannot hold back one refresh behind its progress on others. Repeated and unknown tags are no progress.
- **A lookup is repeated only after 30 ms plus twice the other relay's longest recent wait**, or if its own relay fails. New lookups go where the queue is shortest for the relay's rate.
- **The queue delay of live questions lengthens the timeout.** Their replies share the link with the results, so a backlog of them would otherwise sustain itself.
- **A longer round trip counts only without load, or after 3 s of late results only.** A pong waits behind results, and would raise the target with each sample.
- **Sessions and retries share one reserve.** A session's 16 guaranteed paths count only up to 1.5 windows, and a full window admits 16 retries in all.

## Each part by itself

`LookupOverloadTest` runs one event loop's lookups against two rate-limited relays for 5 s of virtual time. A miss costs each relay one result. 5,000/s is about a loop's share in the
run above. The table has the answers within 90 ms, in percent of the capacity. The variants are one-line edits: `getWindowSize` returns 2,048, and `isExpired` ignores progress. They are of commit a9d5acb.

| Capacity a second, load | Neither | Only the window | Only progress | Both |
|---|---|---|---|---|
| 2,000, twice | 3.3 | 3.3 | 3.6 | 98.5 |
| 5,000, twice | 3.2 | 3.2 | 3.5 | 99.3 |
| 5,000, ten times | 1.8 | 1.8 | 1.9 | 94.2 |
| 9,000 and 1,000, twice | 2.8 | 2.8 | 3.9 | 91.8 |
| 50,000, three times | 100 | 100 | 100 | 100 |

**The first guess was that progress alone would do**, with the fixed window. It delivers the whole capacity at 5,000/s, but each answer waits 400 ms.
**The first version let a relay of 350 results a second hold the window at 64**, and so throttle its host without causing live questions. The window now decays only at a relay with progress, and a timeout adds 2.

## On real connections

Two hosts and two relays of 2 cores each ran in two network namespaces, with 100 Mbit/s and a queue of 20 ms from the relays to the hosts: about 23,000 answers a second.
`deploy bench mass-reset`, 3,000 networks, 400 routers, 5 s, one run each on a busy machine. No verdict was wrong. The commit that [transport-deletions](transport-deletions.md#datagrams-stay) names has the scripts.

| Build | Decided in time, of 15,000/s | Answers a second | Questions at provers |
|---|---|---|---|
| 6cfa418, before | 199/s | 1,800 | 185,361 |
| The window and progress, with the rebuilt verifier | 500/s | 6,600 | 100,810 |
| And the sessions' shared reserve | 475/s | 6,000 | 89,701 |
| And the limit on retries | 3,915/s | 14,000 | 0 |
| And the rules above for repeats, the choice of relay and the round trip | 9,356/s | 21,200 | 0 |

The last build decided 8,316/s of 25,000/s, with 19,000 answers a second and no live question.

**The test in virtual time passed while the product still collapsed.** Each of a loop's 100 sessions could bypass the window with 16 paths and 160 retries a second, and 25,000 lookups were open at a window of 200.
With that fixed, the two relays' waits swung between 10 and 100 ms, so a third or more of the lookups were repeated. And a queue was empty just often enough to adopt a round trip of 180 ms.

## The base delay

The first window accepted a longer round trip under load only above twice its target. A route that grew by 30 to 60 ms was taken for a queue until the load paused: 2,493 of 10,000 lookups/s at 60 ms.
Its test had been eased from 60 to 70 ms, and now covers ten round trips from 20 to 150 ms. `LookupWindow` replaces the threshold:

- **Late results do not grow the window**, so the hosts of a shared queue drain it together.
- **The least delay of 100 ms at the minimum window becomes the base**, at a result that follows a gap of 15 ms. Without the gap, relays of 1,000/s had their own queue adopted, and 81% were in time.
- **The base falls while a full window gets late results.** Otherwise one host's long base sustains a queue that the next one adopts.
- **A window that is under a third full assumes a base of 30 ms.** A measurement defers about half a second of lookups, which jitter should not cost.
- **The least delay of a second in which the window was never full becomes the base**, up to 60 ms. [bug-late-window-recovery.md](bug-late-window-recovery.md) has the reason and the figures.

`LookupSimulation` runs many hosts in virtual time, with one seed. A lookup is timely within 90 ms of its arrival, deferral included. The loss is the share of 5 s at 10,000/s that is timely with a fixed
window of 2,048 but not with this one. In the overloads each relay sends 40,000/s from one unbounded FIFO queue, a host defers for up to 30 ms, and the figure is the timely share of the capacity. Only the first and the last option were kept as code.

| Option | Loss after a step to 60 ms, % | 16 hosts, 2 relays, twice the load | 41 hosts, 5 relays, three times |
|---|---|---|---|
| The threshold | 61 | 79 | 11 |
| No rise under load, and no growth on timeouts | 61 | 80 | 76 |
| The base is one sample, sent to an empty queue or at the minimum window | 10 | 0 | 0 |
| The same, limited to 30 ms or by the last seconds' minimum | 7 | 0 | 0 |
| The base is the minimum of each 200 ms with a full window | 9 | 78 | 0 |
| A default base, but late results grow the window | 0 | 0 | 0 |
| The rules above | 0 | 96 | 91 |

**The first guess was that a sample without the host's own queue would do.** It still holds the other hosts' queue, which one host cannot tell from a route. The base rose in turns until lookups timed out.
**Adopting the base only at a late result left hosts at the minimum window** on a route of 35 ms, where the first result of each burst is timely.
In a sweep of 620 routes and callers after an overload (up to 76 ms, of which up to 30 ms jitter), 619 now have 99% in time after 2 s, and one has 97%.
Commit db2c80c, which raised the base by 20 ms at a time, had 110 under 99%, some near 0, and used relays 100 ms away to 78%.

| Loss in 6 s, %, 16 hosts and 4 relays | Threshold, 3,000/s each | Now | Threshold, 20,000/s | Now |
|---|---|---|---|---|
| Each relay and host stalls for 50 to 300 ms about every 2 s, jitter of 30 ms | 0 | 0 | 0.6 | 0.2 |
| The route grows to 25 ms, jitter of 30 ms | 10.6 | 0 | 24.3 | 0 |
| Both | 18.3 | 2.2 | 32.9 | 15.1 |

With 900 hosts and 110 relays the loss is under 0.1%, with stalls at 1,000/s each and with cold bursts of up to 400 lookups each (`LookupWindowTest`).

## Limits

Two relays that both send just over 400 results a second cannot be told from overloaded ones, and hold an event loop to that rate. They could throttle its live questions as well.
A delay that grows by over 60 ms costs about half a second of lookups. Beyond the timeout of 80 ms, lookups can miss for the 4 s that the pings need.
Overloaded relays whose route has also grown to 40 ms are used to 79 to 89% by 16 hosts and to 58% by one (with the threshold, 92 to 100% and 50%). One host uses overloaded relays 100 ms away to 94% (100%).
The minimum windows of 80 event loops alone fill the FIFO queues of two such relays for 64 ms, and at 1.2 times the capacity none is in time. 27% are then answered (100%, all late). With hosts that join during the overload, almost none is in time for 40 at twice the capacity or 16 at ten times, as with the threshold. Relays that serve their connections in turn answer 100%.
The runs on real connections predate the base delay. The first burst of an overload can still fill the whole window. The run on 1,000 machines was not repeated.
