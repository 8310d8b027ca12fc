# Overload at a host: refuse before parsing, and share the loop

This replaces the admission rules of [overload.md](overload.md), except for the window of live questions.

## Problem

Past its capacity a host collapsed. Every update was parsed, stored and read from the cache before it was refused, behind one queue for all sessions that
held 32 to 64 MiB for each connection. A small router waited behind the flood, and soon everything was too old when it was looked at.

`bench host-overload` pins one host to 2 cores and everything else to others. 100 cold routers flood it, 10 small ones send 50 updates/s each on the
same connections, and a normal load follows. Every verdict is checked, and each refused route is followed to its verdict.

## Design

| Part | Rule |
|---|---|
| `RequestLoop` | Requests begin straight from their batch for 1 ms of each pass, so a normal load pays nothing. The rest go to a queue for each session. Answers are read between passes, so begun paths finish first |
| `SessionScheduler` | Deficit round robin. A request costs 8, and 7 are refunded if the cache decides it, so sessions share time and not counts |
| `WaitLimit` | The one rule for both queues: 185 ms less a round of questions, falling to 185 ms less three rounds from the first refusal until the queue is empty |
| Refusal on arrival | A session that has had a request expire may queue what it begins in 30 ms. Only a route id above those in its queue can be refused early, or the frames of a route would change their order |
| `RefusedRoutes` | A refused announcement is copied outside the heap, and announced when the loop has nothing new, or 4 for each 512 begun requests. Its first verdict is sent as a change |
| `AdmissionController` | While the window is full, cold paths wait in a queue for each session. Cached ones have been answered by then |

Deleted: the timers for the start and the end of an overload (300 and 100 ms), the refusal by expected wait, the guarantee of 16 paths for each session, and
the reserve of half a window. The constants of the live window stay: `AdmissionTest` and the runs in [overload.md](overload.md) are their loads, and I did not repeat those runs.

| Option | Outcome |
|---|---|
| Refuse on the connection's loop, before the hand-off | Not built. The refusal could overtake an earlier result or a pushed change of the same route. It would save one copy, about 0.1 µs |
| Serve the newest first | Not built. It reorders the frames of a route, and a short queue gives the same latency |
| Stop reading | Only at the memory limit of refused routes. What waits in a socket escapes the deadline, so everything after it is late |
| Fairness among connections | Not built. One connection carries the sessions of many routers in a lab, and of many neighbors in production |
| A longer slice of 3 ms under a backlog | Landed without a measurement, and removed: with cold paths it makes passes of about 15 ms |

## Results

`bench host-overload --networks 10000`, JDK 17, no wrong verdict in any run. Cells are thousands of updates/s in time.

**Side by side,** alternating three times on an otherwise idle machine of 32 EPYC cores, beside two other labs, with floods of 2 s. Old is `7a87507d` with the command registered, and new is `ff286345`,
which also has other changes to the verifier and the relays. The virtual CPUs waited 25, 4 and 10 s for their host in the old runs, and 3 s in each new one.

| Flood | Offered, thousands/s | Old | New | Small routers, %: old | New |
|---|---|---|---|---|---|
| Cold routers | 80 | 80, 73, 80 | 80, 80, 80 | 100, 95, 100 | 100 |
| | 130 | 84, 103, 119 | 113, 111, 94 | 81, 89, 95 | 100 |
| | 360 | 26, 36, 27 | 110, 110, 97 | 48, 53, 53 | **97.7**, 100, 100 |
| | 1,200 | 6, 8, 9 | **69**, 106, 116 | 19, 32, 30 | **91.5**, 99.9, 100 |
| One table | 600 | 37, 204, 383 | 483, 600, 600 | 68, 80, 82 | 100 |
| | 1,000 | 72, 29, 36 | 552, 507, 505 | 36, 9, 25 | 100 |

At 3 times the capacity, each new run kept at least 97% of its rate at 130,000/s. At 10 times, two kept 96% or more and one 62%, against a goal of 70%. The old version lost 540,000 to 960,000 routes
at the highest rate, and the new one none. The normal load was all in time a second after each new flood.

**Earlier runs.** The next two rows ran on a machine with a load average of 10 to 40, on 10 reserved cores, once each with floods of 3 s. The release had no unreported first flood, so its first cell includes compilation.

| Offered, thousands/s | 80 | 130 | 300 | 1,000 | Small routers at 300 |
|---|---|---|---|---|---|
| 0.4.0 | 0.5 | 19 | 8 | 1.4 | 1.5% |
| Queues, wait limit and raw routes (`44425de4`) | 70 | 66 | 67 | 9 | 99.6% |

The final design (`bbfdec3f`, which also has a faster verifier) ran three times on an otherwise idle machine of 32 EPYC cores, beside three other labs, with floods of 2 s.
The virtual CPUs waited 1, 13 and 50 s for their host in those runs.

| Offered, thousands/s | In time | Small routers, % | Normal load after 1 s, % | Last refused route decided, s after the flood |
|---|---|---|---|---|
| 100 | 92, 99, 62 | 100, 100, 100 | 100 | Within 2 |
| 140 | 114, 114, 88 | 100, 100, 100 | 100 | Within 2 |
| 360 | 128, 119, 90 | 100, 100, **99.0** | 100 | 2.8, 3.3, 4.1 |
| 1,200 | 116, 132, 92 | **99.45**, 99.95, **99.65** | 100 | 5.3, 5.1, 5.5 |

No route was lost. At 3 and 10 times the capacity, the rate in time is at least that at 140,000/s. That flatters the design a little: the host is still compiling in the early floods, and at 1,200,000/s
a router repeats its origins, so more links are cached. The small routers miss their 99.9% in three of the six largest floods, by 7 to 20 of 2,000 updates. I did not find out why; collections of 40 to 100 ms were seen on the shared machine.

**A flood of known paths still collapses.** With `--flood table`, the same three runs:

| Offered, thousands/s | In time | Host µs an update | p99.9, ms | Small routers, % |
|---|---|---|---|---|
| 300 | 300, 300, 300 | 3.0, 2.8, 3.3 | 49, 28, 52 | 100 |
| 600 | 600, 600, 520 | 2.0, 2.2, 2.6 | 139, 132, 179 | 100 |
| 1,500 | **181, 149, 239** | 1.1, 1.0, 1.0 | 373, 251, 166 | **94.3, 99.2**, 100 |

A refusal costs about 0.85 µs, not the intended 0.3, which is 40% of a cached verdict. A profile of a flood of 1,000,000/s gives about 0.45 µs to the kernel, TLS and the split
(an update with its tokens has about 280 bytes), 0.25 to the refusal with its copy, and 0.17 to sending. A design that must read every update cannot keep 90% at three times that capacity: two refusals for each verdict would leave 55%.
The measured rate is lower still, and the host's process had only 1.6 of its 2 cores then, for a reason that I did not find. The cure is a credit in the protocol, so that the client keeps what the node cannot take.

## Wrong guesses and faults

- **Refusing at the head of the queue seemed enough.** It held the rate at 3 times the capacity, but every served update waited 110 ms, and each refused one was copied twice from cold memory. With refusal on arrival the median of all results is 12 to 32 ms. It was not timed apart from the rest.
- **The limit on a queue ended when refusals emptied it,** so 100 sessions swung between the two modes. `SessionSchedulerTest` found that.
- **A bitmap for each 64 route ids** indexed the refused routes. A lab's ids are 100 apart, and the hash table took a quarter of the loops' time in a flood. Ascending ids now go to a sorted list.
- **A host at 1.5 times its capacity had a median of 2.4 s, and refused little.** The suspect was the initial receive window of 128 KiB: a pass then reads about what it can verify, and the backlog stays in the client's socket.
  It happened in two of two runs on the shared machine, and in none of three with a window of 2 MiB and the shorter slice on the idle one. That is no proof.

## The stream's cost

| Goal | Result | What stands in the way |
|---|---|---|
| 1.5 µs a route, whole process | Side by side: 2.3 before and 1.9 to 2.5 after at 600,000/s; 2.9 to 4.2 and 2.6 to 3.7 at 300,000/s. **No gain beyond the noise** | Reading and sending alone are 0.6 µs. At 300,000/s each millisecond has its own writes and wake-ups |
| p99.9 of 10 ms at 300,000/s | 19 to 115 ms before and 36 to 59 after, on 2 cores; the median is 2 to 3 ms | Not traced. Compilation and collections are the suspects. The pacing is unchanged |
| A twentieth of a core at 700/s | **Worse: 0.19 to 0.23 cores before, and 0.25 to 0.29 after** (`--flood table --rate 200`, with the small routers) | Polls and wake-ups are 30% of the loops' time, socket writes 17% and TLS 14%, once for each update. Only batches of 5 ms or more would reach the goal |

The load of 700/s ran in the first 40 s after the start. The [shorter warm-up](node-start.md) leaves the code that runs once in a pass to be compiled then, which is the suspect for the rise. A later minute was not measured.

Three changes cut work for each route, and were not timed apart: one copy for consecutive frames of a partition, one for consecutive results, and a list in place of the hash table of pending announcements.
Pausing a connection's reads for 5 ms would divide the cost at 700/s by three, but would limit a client that waits for each result to 200 a second, so it was not built.

## Next

1. Floods of known paths continue in [client-send-rate.md](client-send-rate.md), and the cost at 700/s in [pacing.md](pacing.md).
2. On 32 cores at 1.4 times the capacity, 4% of the updates were decided but late, with collections of 1.7 s in 4 s over four hosts. Find what they copy.
3. BGP and BMP sessions do not pass the `SessionScheduler`. They have back pressure, and share only the window fairly.
4. The verifier's own forced retries are still counted for each table. Few paths get there now, and at most 4 are open while others wait.
