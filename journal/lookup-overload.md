# Lookups at overloaded relays

## Problem

On 1,000 machines, 5,000,000 updates/s asked the relays for a little more than they could send, and only 11% were decided in time ([scale](scale.md#1000-machines)).
A lookup ended as a miss after 80 ms although its relay was still delivering. The live questions that followed crossed the same relays, which made more lookups late.

## Design

- **Progress restarts the timeout.** A relay that sends 32 results in 80 ms is busy, and its lookups wait, for a second at most. A slower one has failed, and they end after 80 ms as before.
- **The window follows the relays.** It settles at the results of 30 ms plus a round trip, between 64 and 2,048 lookups. The verifier defers or refuses the rest.
- **Results come in order**, so a lookup that a relay skips is a miss at once. A relay cannot hold back one refresh behind its progress on others. Repeated and unknown tags are no progress.
- **A lookup is repeated only if its relay lags the other by 30 ms.** Two relays that are equally behind get no duplicates.
- **The queue delay of live questions lengthens the timeout.** Their replies share the link with the results, so a backlog of them would otherwise sustain itself.
- **The round trip is taken while the queue is empty.** A pong waits behind results, and would raise the window's target with each sample.

## Each part by itself

`LookupOverloadTest` runs one event loop's lookups against two rate-limited relays for 5 s of virtual time. A miss costs each relay one result. 5,000/s is about a loop's share in the
run above. The table has the answers within 90 ms, in percent of the capacity. The variants are one-line edits: `getWindowSize` returns 2,048, and `isExpired` ignores progress.

| Capacity a second, load | Neither | Only the window | Only progress | Both |
|---|---|---|---|---|
| 2,000, twice | 3.3 | 3.3 | 3.6 | 98.5 |
| 5,000, twice | 3.2 | 3.2 | 3.5 | 99.3 |
| 5,000, ten times | 1.8 | 1.8 | 1.9 | 94.2 |
| 9,000 and 1,000, twice | 2.8 | 2.8 | 3.9 | 91.8 |
| 50,000, three times | 100 | 100 | 100 | 100 |

**The first guess was that progress alone would do**, with the fixed window. It delivers the whole capacity at 5,000/s, but each answer waits 400 ms.
**The first version let a relay of 350 results a second hold the window at 64**, and so throttle its host without causing live questions. A timeout now opens the window.

## Limits

Two relays that both send just over 400 results a second cannot be told from overloaded ones, and hold an event loop to that rate. They could throttle its live questions as well.
The first burst of an overload can still fill the whole window. The run on 1,000 machines was not repeated.
