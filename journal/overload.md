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

# A shorter queue at the provers

At 1,000,000 updates/s an event loop gets about 55 answers a millisecond, so the assumed 100 a millisecond for 70 ms let 127 ms of
questions queue. An update with two rounds meets that queue twice, and a held update waits only once. Nearly all misses were refusals
too: the start of an overload dropped everything that had waited 30 ms, and each later refusal on arrival prolonged the overload.

| Change | Reason |
|---|---|
| The queue is 2,500 questions, but at least 25 ms and at most 70 ms of answers | A slow loop keeps the 70 ms that the batching of a large federation needs |
| In an overload an update may wait until 2.5 rounds are left, and is refused on arrival only if the oldest has waited half of that | Only the excess is refused |
| An overload starts after 300 ms of refusals, not 100 | The peak of a reset is that long. Not timed apart |
| The second round starts early only for a question that is 1.5 times as late as the others | A held update reached that time just after sending, and doubled its questions at the peak |

[verifier-memory.md](verifier-memory.md) has the figures. `AdmissionTest` now requires that 60,000 questions in 5 ms are all decided,
with and without the transport's window of 8,192.

**Many machines.** The first second has most misses there too. This was reasoned and not run. The window is not the cause: it starts above
2,500 questions, and a host whose router sends 1,500 updates/s has about 300 in flight at a round trip of 50 ms. It shrinks only past 85 ms of
delay. The choice of rounds may be: it uses the round trip without the relays' batching, so a peering takes two rounds of 50 ms, and most peerings are new in
the first second. Counting the batching would ask both ends of every middle hop, which lost wherever CPU time was short
([questioning.md](questioning.md)). It was left as it is. At 127 ms both ends are already asked at once.
