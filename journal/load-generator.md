# A load generator that is not the limit

## Problem

With link tokens as the default, the generator looked up two tokens a hop in a hash table and encoded each update in the timed
loop: 3 µs an update, on the cores of the hosts that it measured. On many machines it planned each phase in the 20 s before it,
often started seconds late, shifted its schedule to hide that, and never checked that its verifiers were cold.

## Cost for each update

`mass-reset --rate 1000000 --duration 4`, with tokens, on 32 cores, alternating:

| Generator | CPU s for 4,000,000 updates |
|---|---|
| `e6c0c3f`: tokens and encoding in the timed loop | 12.5, 12.1, 12.2 |
| `7b6dada`: updates encoded in advance, results decoded from one bulk copy | 9.6, 9.2, 9.2 |

I had expected 0.5 µs and got 2.3. Each of 5 threads wrote to each of 4 hosts every millisecond, so a write carried 50 updates
and the kernel dominated. Now 8 threads each serve one host. One run at 1,500,000/s then took 8.4 s for 6,000,000 updates,
1.4 µs each and 6% of a saturated machine. That run also had the relays and the new verifier, so it is no isolated gain. Fewer
connections make the hosts' batches larger too; with one host for each network, every host has few connections anyway.

Its profile is flat: Netty, TLS and system calls about 35%, copying requests 10%, decoding and timing results 22%, checking
citations 10%. At 3,000,000/s offered to an overloaded machine it never fell more than 65 ms behind its schedule (two phases).

Checking citations after the phase was rejected: storing the results costs page faults in the timed loop, and a small machine
checks only a few thousand a second.

## Small machines

At a few thousand updates a second the cost is wake-ups, about 180 µs each on our VMs with the loopback send included. So a worker
sends every 4 ms. It plans all phases before the first, runs without the optimizing compiler, and warms up against a responder in
its own process, so that the first phase is the hosts' first traffic. Four workers then compiled for 1 to 22 ms together in a phase.

Planning on one core took 1.7 s for the topology, 0.5 s for 1,700 routes, 3 s for 28,000 and 5 s for a hub's routes. Resolving
peer routes on demand would not help: a verifier's upstream networks have about as many peerings to test as an origin's have to offer.

## Runs that do not count

The start time is never shifted, so lateness is latency, and over 50 ms fails the run. A host says in `OPENED` whether the verifier
has asked a question. A list of used verifiers kept by the generator was rejected, because it would miss other traffic.

## Failing over

A killed host closes its sockets, and a paused one misses three heartbeats. A host that is cut off is the hard case, because it
goes on answering. Retrying Unknown results on the standby would detect it, but would double the load in an overload and move
everybody whenever a prover fails. So the host reports its own state in the heartbeat.

`failover` at 300,000/s on 32 cores with 8 hosts, one run of each:

| Fault | Other routers in time | Outage of the lost host's routers |
|---|---|---|
| Kill the hub's host | 100% | None |
| Pause it | 100% | 650 ms |
| Cut it off | 100% | 850 ms |
| Kill a relay | 100% | |
| Pause a relay | 99.987% | |

## The generator alone

Against a responder in its own process that verifies nothing, with both token halves, no citation checks, and other work on the machine. The CPU time is that of the driver threads.

| Load | µs an update | p99.9 | In time |
|---|---|---|---|
| Mass reset, 3,000,000/s (under a profiler) | 1.17 | 7.6 ms | All |
| Mass reset, 6,000,000/s (the same) | 0.92 | 12.3 ms | All |
| One table, 3,000,000/s, three sessions | 0.77, 0.74 | 11.5, 2.7 ms | All |

Its profile stays flat, with 30% in TLS and socket writes. `-XX:CompileThresholdScaling=0.2` gave 1.08 and 0.77 µs without the profiler, and a p99.9 of 48 and 2.4 ms: no clear gain, so it is not used.

## The start barrier

A start time chosen in advance either idles every core of a large cluster or comes before a slow machine is ready. Workers now poll one of them.
There is no barrier before later phases, because a partition would block it.

## One thread for each host

The generator now takes an eighth of the cores as threads, and a quarter above 760,000 updates/s for each. On 32 cores, in phases of 4,000,000 and 5,000,000 updates, 4 threads took 3.7 and
4.1 CPU seconds and 8 took 5.1 and 5.3 ([one lab each](jit-warm-up.md#with-the-verifier-on-flat-arrays), the first with longer poll intervals in the hosts). That is 2.1 cores at 2,500,000/s.
One thread sent a `question-flood` of 625,000 updates in 1 s, a quarter of the goal, in 0.56 CPU seconds.

## On a machine of 2 cores

A worker has no optimizing compiler, and shares its cores with the host. On 48 hosts at 46,000 updates/s each, it took 8 µs an update, over half as much as the host, and on the slowest machines it fell seconds behind.

| Finding | Change | Gain |
|---|---|---|
| 40% of its thread checked citations, because the limit of 50,000 a second was meant for 32 cores | 2,000 a second for each core. Every verdict is still checked | With the next row, 70 CPU s for 8,800,000 updates became 41 s for 8,000,000, on two different clusters |
| The host's threads took its core | `benchmarks/deployment` raises its priority, as a router has a machine of its own. The host loses that time | Not measured apart |
| A hash table had an entry for each route, for the standby | A run whose ids ascend is searched instead | Not measured apart |
| Three quarters of the planning offered each origin's route to all peers of its providers | Peer routes are resolved on demand, with a bit set for each network of 64 or more peers | 235,000 routes of 100,000 networks: 19.5 to 2.0 CPU s for 5 verifiers, and 19.8 to 3.7 s for 200, with the same hash of all paths |

The last row corrects "Small machines" above: scanning the peers would not help, but a bit test for each of the origin's 30 or so providers does.

**The optimizing compiler is still worse there.** With it the workers compiled for 85, 32 and 45 s in three phases, and took 99, 72 and 85 CPU s against 54, 70 and 81.

**On 32 cores nothing was cut.** In a profile of `mass-reset` with 20,000 networks, the stream's loops were 5.4% of the hosts' samples, over a quarter of it in system calls. Decoding updates was 1.3%, and matching and encoding results 2.1%.
The generator took 0.6 to 0.7 µs an update there, and 1.0 µs at 3,200,000/s. Halving both would gain under a tenth of the rate, and needs a protocol that sends each link token once.
