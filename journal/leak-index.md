# The index of current leaks

## Problem

The node kept a ring of its last Invalid results. It could not say what leaks now: a withdrawn or retracted route stayed, a
route that was announced again counted twice, and an operator's lookups pushed the routers' leaks out. A full-table leak has
1,000,000 routes, and arrives just when the verifier has the most to do.

## Options

| Question | Options | Choice and cause |
|---|---|---|
| Where the list lives | Scanning the verifier's route tables for each request; a second index on another thread | The index. A scan needs no memory, but every filter and each 2 s refresh of the page would run on the verifier's loops, and distinct prefixes for each incident need a set anyway. The scan was not built |
| The hand-over | A task for each leak on an executor; a queue that the tracker polls every 50 ms | Polling. The verifier's thread then takes no lock and wakes nobody |
| When the tracker falls behind | Blocking the verifier; dropping; counting without indexing | Counting. Starts past the memory limit keep only their route id, so the total stays exact and the listing can say how much it lacks |
| The order of routes | Arrival; prefix | Prefix, in a tree for each incident. One structure gives the distinct prefix count, the filter for more specific prefixes and a cursor that survives changes |
| The history | A JSON Lines journal with compaction; SQLite | SQLite, which the store already loads: one transaction a second, and no code for torn writes. It is a file of its own, so that its loss or damage cannot touch keys or commitments |
| Flapping | A notification for each change to or from zero routes; a hold-down | A hold-down of 60 s, about a session reset. The listing shows the end at once, and only the webhook waits |
| The webhook's body | The whole incident; the incident without citations | Without. A chat service would otherwise collect other members' providers and peers |
| Unreadable ASPA data | Dropping the records at once; keeping them until they are stale | Keeping. Validators rewrite the file in place, and a drop would accept and reject the same leaks on each refresh. A removed file does drop them |

## Measurements

`benchmarks/run LeakIndex` measures the cost on the verifier's thread and the time of each kind of request, with 1,000,000 leaking
routes. Three alternating runs of `-p request=incidents` on 32 cores, against the same build with the tracker detached:

| | With the index | Without |
|---|---|---|
| Verifier thread for each leaking route | 1,634, 1,041, 1,138 ns | 989, 996, 935 ns |
| All routes listed after | 3.4, 2.9, 2.5 s | |
| Longest task on the verifier's loop | 184, 128, 114 ms | 30, 14, 13 ms |
| `GET incidents` | 5.7, 4.9, 3.1 ms | |

The long tasks are probably collections that copy the growing index, and one of them can cost other updates their deadline. The last section
has the fix.

## Wrong guesses

- The queue first held the verifier's `Update` objects, 400 bytes each, so a burst could reach the memory limit although the
  finished index would fit. It now holds the prefix and the path only. This was changed before the first measurement.
- An HTTP batch opened a verifier session for each 512 lines. Once questions without a token were capped for each client, that
  would have renewed the cap with every group. A batch is now one client.
- Merging a customer's records across address families and then dropping only the expired one would shorten its provider list, and
  reject good routes. The customer's whole attestation now expires with its first record.

## No object for a route

The stalls came with objects that outlive a collection: a lambda, a linked queue node and a copy of the path for each waiting leak, and
a tree entry, a route, a key and a prefix for each indexed one. The linked queue was probably the worst, since one thread of the
collector must trace it. The parts were not measured apart.

| Part | Now |
|---|---|
| Queue | Encoded changes in chunks of 64 KiB. A verifier's thread takes a lock to append, which the first design avoided |
| Routes, and the ring of events | Pages of primitive words (`RouteRecords`) |
| Order within an incident | Sorted blocks of indices, each with the first 31 bits of its key (`SortedRoutes`) |
| A distinct path | Two objects, in the stream protocol's encoding of its result |
| The verifier's hash set of leaking ids, which it rehashed on its loop | A count. Closing a session is one change, which the tracker applies in slices |

`policy suggest` walked every route in one task. Each path now counts its routes, and the walk takes 4,096 paths a task. Counts for
each neighbor, kept at every announcement, would have added a lookup to the hot path of a mass reset.

`benchmarks/run LeakIndex`, three alternating runs on 32 cores. A request's time includes its TLS handshake; the three `leaks` requests ran
in separate processes at the same time. Why `incidents` got slower was not examined.

| 1,000,000 leaking routes | Now | With objects (5534652) |
|---|---|---|
| Longest task on the verifier's loop while they arrive | 24, 10, 17 ms | 142, 115, 165 ms |
| The same while their session closes, the worse of two | 21, 10, 26 ms | 250, 186, 76 ms |
| Verifier thread for each route | 1,427, 1,298, 1,414 ns | 1,707, 1,141, 1,453 ns |
| All listed after | 2.4, 2.2, 2.3 s | 2.9, 2.2, 3.6 s |
| `incidents` | 8.7, 7.9, 9.5 ms | 4.0, 4.6, 7.1 ms |
| `leaks?prefix=8.0.0.0/16` | 13, 16, 11 ms | |
| `leaks?limit=5000` | 87, 96, 80 ms | |
| `leaks?neighbor=4`, which scans the whole incident | 223, 225, 108 ms | |

## A mass reset

A host of many networks reaches its limit of 10,000 incidents in a reset. Saving them each second took three quarters of the tracker's time, and formatting the example of each
new one another tenth. It now saves 500 a second, oldest change first, and formats an example when it is read. A notification still follows its save, so the last of 10,000 waits 20 s.
The tracker took 0.12 and 0.08 CPU seconds in two phases of 1,200,000 updates, against 0.44 and 0.38.
