# What a host compiles in its first reset

## Problem

A reset near capacity collapsed if it was a host's first traffic ([compiler-options.md](compiler-options.md)), and hosts on 500 machines compiled during their first overload ([time-table-repeats.md](time-table-repeats.md)).

**I expected discarded hot methods, and planned to split them. The verifier's code was hardly ever discarded.** A flight recording of `jdk.Compilation` and `jdk.Deoptimization` showed something else.
In its first 3 s a host gave about 350 methods to C2, 1.4 MB of code. Nearly all of them run once for a session, a leak or a status report: `ServerSession.close`, `Incident.createReport`, `PrefixText.format`, Jackson, the linking of lambdas.

- Hosts of 8 cores or more had all thresholds at a fifth, so 1,000 calls were enough. A reset has thousands of sessions and leaks.
- Without branch profiles, and with the JVM's large inlining limits, such a method becomes 30 to 110 kB. It takes 0.1 s or more to compile, and will never save that.
- HotSpot raises its thresholds while its queue is long. The warm-up thus left methods just past them, which the next call sent to the compiler.
- Four hosts have 20 C2 threads, which took the cores from event loops that had no time to spare.

## Changes

| Change | Reason |
|---|---|
| Every node has the thresholds and queue options of a small one ([fixed-warm-up.md](fixed-warm-up.md)): 20,000 calls, and 10,000 in the verifier, the transport and the core | Only code that runs for each update or pass reaches them |
| The warm-up overloads its host: 20,000 or 60,000 new routes, while each event loop stalls six times for 50 ms | A spike alone never overloaded compiled code. Stalls do so at any speed, and cost no CPU time. Queues, refusals, timeouts and retries now run before readiness |
| The private host has stream loops if the real one has | The hand-over between threads was first run by real traffic |
| The warm-up writes Netty's empty buffer | TLS writes it under congestion. Its class discarded `AbstractChannelHandlerContext.write` three times in a row, and the flush path with it |
| `Prefix` has its own `equals` | A record's generated method keeps a branch profile whatever the options say. Its trap discarded 100 kB of the leak index on each host |
| A relay's queue of requests starts with a buffer of the requests' class; the leak tracker links its lambda at the start | Each discarded one large method |
| A relay's warm-up counts its time from the first message | On a busy machine its keys and listeners took all 4 s, and it forwarded nothing |

## Result

`bench mass-reset --networks 20000 --seed 9137 --duration 3 --rate 2500000,2500000` on an idle VM of 32 EPYC cores, with a flight recording, one lab each. The virtual cores waited 0.4 to 2.0 s, and no verdict was wrong.
Compilation is the sum of the four hosts until the next phase. The last two rows of changes came later.

| | Lab's start, s | First phase: in time, % | C2's methods, kB, s | Second phase: in time, % | Hosts' µs a question |
|---|---|---|---|---|---|
| f5af96fc | 48 | 72.3 | 822, 3,159, 18.7 | 81.4 | 7.69, 7.19 |
| **These changes** | 33 | **98.7** | 285, 658, 3.1 | **100** | 6.41, 6.29 |
| With Java 17's own `InlineFrequencyCount` | 35 | 98.9 | 241, 690, 3.4 | 100 | 6.55, 6.53 |
| With branch profiles and no traps | 33 | 98.4 | 227, 402, 1.7 | 100 | 6.51, 6.31 |
| On Java 25 | 32 | 99.2 | 300, 981, 3.6 | 99.999 | 6.28, 6.04 |

The warm-up compiles 44 MB in place of 85. All misses of the new rows were in the first second.
**The first row was the first lab on its VM, which overstates the gain in time.** The first lab on the next VM was also its worst, probably because the VM's memory was still untouched. The sizes of the compiled code do not depend on that.

The same two builds in turns on a third VM, the new one first, with seed 4409 and no recording. No verdict was wrong. **This is the comparison to cite.**

| | First phase: in time, % | Its compilation, s | Its µs a question | Second phase: in time, % | Wait of the virtual cores, s |
|---|---|---|---|---|---|
| f5af96fc | 88.8, 83.5, 91.7 | 16.2, 19.7, 14.0 | 7.49, 7.65, 7.02 | 99.2, 99.7, 99.99 | 10.3, 4.8, 0.2 |
| These changes | **98.6, 93.5, 99.2** | 2.5, 3.1, 2.5 | 6.42, 6.79, 6.04 | 81.9, 100, 100 | 5.2, 9.3, 0.3 |

The 81.9% was again the VM's first lab, with 1.4 s of pauses. So later phases gain little or nothing, and no first phase reached 99.9%.

Three phases of 3,000,000/s at 73e97a2e, which has these changes and a faster verifier, on that next VM, in this order:

| | In time, % | Hosts' µs a question | Their pauses, ms | Wait of the virtual cores, s |
|---|---|---|---|---|
| Java 17 | 84.2, 77.7, 77.7 | 6.05, 6.32, 6.79 | 259, 1,546, 1,378 | 3.1 |
| Java 25 | 83.8, 99.98, 89.8 | 6.30, 5.56, 6.05 | 298, 756, 1,719 | 1.3 |
| Java 17, a young generation of up to 2,600 MB | 94.7, 99.999, 99.6 | 5.69, 5.62, 5.52 | 246, 611, 600 | 0.4 |
| Java 25, the same and compact object headers | 83.7, 96.7, 83.2 | 6.00, 5.58, 6.50 | 273, 763, 2,004 | 0.4 |

- **Java 25 is no faster, within the spread of labs.** The launcher therefore does not look for it. Java 21 was not measured.
- The larger limit of the young generation left the first phase's collections at the same times, so it cannot explain the third row. It stays at 640 MB.
- Without traps, hosts were as fast as with them and compiled half as much, in one lab. That contradicts the earlier tenth, and is too little evidence to change the options again.
- **At capacity the first phase is still worse than the second,** by 5 to 16 points in three of the four labs. It compiles 0.5 to 1.7 s more, on 96 core-seconds. Its load generator also sent up to 112 to 220 ms late, against 45 to 76 ms in the second. I did not separate the two.

`benchmarks/compilations` counts methods and not time, so a busy machine changes it little, provided that the warm-up ends within its limit. Two hosts of 11 cores with 1,500 networks, on a machine with a load average of 50 to 160:

| Compiled, discarded methods | Before readiness | 200,000/s | Again | 1,500,000/s, an overload |
|---|---|---|---|---|
| f5af96fc | 9,537, 1,194 | 708, 36 | 332, 9 | 225, 24 |
| Higher thresholds, and the overload | 5,732, 236 | 118, 39 | 70, 2 | 100, 28 |

With the empty buffer and `Prefix.equals` too, hosts with the options for 2 cores took 3 traps each in a first reset, and 3 in a heavier one. Hosts with live questions only took 8 and 5.

### BGP and BMP

The options had been suspected of costing BGP its throughput. They do not. `bench interfaces --networks 10000 --node-cores 2 --rate 500000`, 290,000 routes, four labs at once on 8 cores each of that VM, one run each:

| Options | Ready after, s | BGP: p50, p99.9 ms | BMP, routes/s |
|---|---|---|---|
| Present | 9.9 | 141, 178 | 466,000 |
| Branch profiles and no traps | 10.1 | 172, 204 | 453,000 |
| Branch profiles, traps, unrolling and the JVM's `InlineFrequencyCount` | 11.3 | 170, 190 | 440,000 |
| Present, on Java 25 | 10.1 | 95, 139 | 443,000 |

### Readiness

A node with BGP and 5,000 networks, three labs at once on that VM, whose virtual cores waited 19 s; one run each. A table of 145,000 routes followed at 400,000/s.

| Cores | Ready after, s | The table's p99.9, ms |
|---|---|---|
| 2 | 10.8 | 157 |
| 4 | 7.5 | 116 |
| 8, with the thorough warm-up and large inlining limits | 20.8 | 14 |

The last row has no figure from before these changes.

### A lab of 100,000 networks

`lab up --networks 100000` took **108 s on 32 cores; the goal of 60 s is missed.** The keys took 9 s, the processes' start 9 s, the commitments 76 s at 1,300 a second, and the warm-up 14 s.
The hosts used 2,280 CPU seconds, which alone are 71 s of 32 cores; the replicas and relays used 410. So the cores are the limit, and no waiting.
In a profile at 10,000 networks, the hosts' largest parts besides the compiler were the key agreements with peers (0.9 ms a network) and the trees' hashes (0.8 ms), of about 5 ms.
At 100,000 a network costs about 20 ms. A tree has a leaf for each listed ASN, but that size was not profiled.

## What failed

- **An overload in the warm-up's second round.** Interpreted code spent the remaining rounds on the backlog. It now waits for 15,000 verdicts.
- **Large results to congest TLS.** A hundred results with evidence did not make it write the empty buffer.

## What remains

- A warm-up that reaches its time limit on a starved machine leaves the rest to the first traffic. The node logs that.
- `RequestLoop.runPass` is discarded once or twice for a new class of task, and Jackson's serializers for the first status report. Each is 10 to 20 kB.
- A relay discards `Outbox.flushFrames` when it first meets a third class of buffer. Its warm-up has no overload.
- The only run of a failover was on a starved machine. The surviving host discarded 7 methods, none of the verifier or the transport.
- Hosts of 2 cores were not run on many machines again.
