# Overload

## Problem

`bench overload` offers 3,000,000 updates/s for 5 s. The hosts answered 2,000,000 questions/s throughout, and yet decided
only 60,000 updates/s in time. Each event loop could have 16,384 questions in flight, 220 ms of work over the whole
machine, so every admitted update waited too long in a prover's socket, twice. The deadline also began only when an update
left its queue.

## Options

| Option | Outcome |
|---|---|
| A smaller window that refuses at once | Not built: the start of a reset is a legitimate burst of 100 ms, and a refusal is a miss |
| Stop taking updates while the loop's window is full | Not built: one paused host would hold the paths that avoid it |
| Hold the questions for each link | Not built: a second round would wait behind first rounds, and an expired question would ask the other end |
| A window for each loop that follows the delay | Built for large meshes and dropped; see [scale.md](scale.md) |
| Hold the *request* for each link, and count the deadline from arrival | Chosen |

## Results

One run each on 32 shared cores, 40,000 networks, no link tokens. Cells give updates/s decided in time.

| Version | `verify` | `announce` |
|---|---|---|
| Window of 16,384 for each loop | 59,935 | |
| Held requests, and 6 loops for 8 cores | 1,029,027 | 101,162 |
| Refused routes wait for the end of the overload | | 693,954 |

Announcements still collapsed for two reasons. A refused route stays watched and was retried every second, so the retries
took the capacity. A refusal also read and filled the link cache, and so cost almost as much as a verdict. Only paths
without a decided verdict are postponed, since the others need their retry to expire in time.

## Wrong guesses

- A held request was first refused unless twice the link's delay was left. In a reset, that refused 40 requests for each
  one that timed out. The margin now applies only after a second of unbroken queueing.
- The link's delay was first the age of its oldest question. One answer that waited for a slow ledger would then have held
  every path through that host. We found this by reading, not in a run.

# One admission controller

Three rules (the stream's queue, a window for each link, a limit on waiting requests) became one controller for each event loop.
Figures are from `AdmissionTest`, in virtual time: provers that can decide 20,000 updates/s, two loops, and the updates decided
in time in the second second of an overload of 2 to 10 times that. The test requires more than 18,000 in each of 5 cases.

| Window of questions in flight | Failing cases |
|---|---|
| The answers of a round trip plus 25 ms, at least 1,024, with the rate sampled every 50 ms | 4 of 5: 4,908, 4,428, 0, 0. The floor alone queued 60 ms |
| Plus 35 ms, at least 256 | 2,067 at a round trip of 80 ms: the sampled rate swung between 0 and twice the true one. That was with the load spread evenly over the loops; alternating between them, 4 of 5 failed |
| The rate averaged over three delayed round trips (chosen) | None |

The window applies only while replies are at least 5 ms late. Otherwise questions to a silent prover would fill it.

An overload was first a queue that had stood for 500 ms. That dropped backlogs that would have drained in time, and one short
dip of the queue ended the overload. It is now 100 ms of refusals at the deadline, and ends after 100 ms with no refusal.

The target delay was first 35 ms. On 280 machines the relays' batching alone added 40 to 55 ms, so the window shrank to its floor
while the hosts were 35% busy, and 64% of 1,000,000 updates/s were decided. The target is now 70 ms. The window assumes 100,000
questions/s until the delay reaches 85 ms, and again once it is below 60. Lowering that assumption gradually from 60 to 80 ms made the
window oscillate, and at least four overload cases failed. A constant delay above 85 ms would still be taken for congestion.
