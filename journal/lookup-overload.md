# Lookups at overloaded relays

## Problem

On 1,000 machines, 5,000,000 updates/s asked the relays for a little more than they could send, and only 11% were decided in time ([scale](scale.md#1000-machines)).
A lookup ended as a miss after 80 ms although its relay was still delivering. The live questions that followed crossed the same relays, which made more lookups late.

## Design

- **Progress restarts the timeout.** A relay that sends 32 results in 80 ms is busy, and its lookups wait, for a second at most. A slower one has failed, and they end after 80 ms as before.
- **The window follows the relays.** It settles at the results of 30 ms plus a round trip, between 64 and 2,048 lookups. The verifier defers or refuses the rest.
- **Results come in order**, so a lookup that a relay skips is a miss at once. A relay cannot hold back one refresh behind its progress on others. Repeated and unknown tags are no progress.
- **A lookup is repeated only after 30 ms plus twice the other relay's longest recent wait**, or if its own relay fails. New lookups go where the queue is shortest for the relay's rate.
- **The queue delay of live questions lengthens the timeout.** Their replies share the link with the results, so a backlog of them would otherwise sustain itself.
- **A longer round trip counts only without load, or if it exceeds twice the target.** A pong waits behind results, and would raise the target with each sample.
- **Sessions and retries share one reserve.** A session's 16 guaranteed paths count only up to 1.5 windows, and a full window admits 16 retries in all.

## Each part by itself

`LookupOverloadTest` runs one event loop's lookups against two rate-limited relays for 5 s of virtual time. A miss costs each relay one result. 5,000/s is about a loop's share in the
run above. The table has the answers within 90 ms, in percent of the capacity. The variants are one-line edits: `getWindowSize` returns 2,048, and `isExpired` ignores progress. They are of commit a9d5acb; the present code has 99.9 in the fourth row.

| Capacity a second, load | Neither | Only the window | Only progress | Both |
|---|---|---|---|---|
| 2,000, twice | 3.3 | 3.3 | 3.6 | 98.5 |
| 5,000, twice | 3.2 | 3.2 | 3.5 | 99.3 |
| 5,000, ten times | 1.8 | 1.8 | 1.9 | 94.2 |
| 9,000 and 1,000, twice | 2.8 | 2.8 | 3.9 | 91.8 |
| 50,000, three times | 100 | 100 | 100 | 100 |

**The first guess was that progress alone would do**, with the fixed window. It delivers the whole capacity at 5,000/s, but each answer waits 400 ms.
**The first version let a relay of 350 results a second hold the window at 64**, and so throttle its host without causing live questions. A timeout now opens the window.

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

## Limits

Two relays that both send just over 400 results a second cannot be told from overloaded ones, and hold an event loop to that rate. They could throttle its live questions as well.
A route that becomes 30 to 60 ms longer under load keeps a small window until the load pauses: of 10,000 lookups/s, 6,115 are answered at 35 ms and 2,493 at 60 ms. The test of longer routes fails at 60 ms, and covers only 70 and 150 ms. The first burst of an overload can still fill the whole window. The run on 1,000 machines was not repeated.
