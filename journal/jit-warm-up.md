# JIT compilation in the first reset

[compiler-options.md](compiler-options.md) replaces the trap limit of 0 that this chose.

## Problem

The first complete version missed 300,000 updates/s (94.8% to 99.0% decided in time) while its hosts used 110 CPU seconds
in a 5 s phase. A profile of one host showed the C2 compiler at 31% to 40% of all samples during the first reset, and
still at 24% during the second. Until C2 finishes, the hot path runs as profiled C1 code.

## Options

One run each, `bench mass-reset --networks 10000` on an 8-core virtual machine, at 250,000/s as first traffic. That is
an overload there, so the share decided in time shows capacity.

| Change | C2 share of samples | Decided in time |
|---|---|---|
| Warm-up of at most 4 s | 31% | 9% |
| Warm-up in rounds, 25 s; no G1 card refinement | 39% | 7% |
| Also `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 25% | 30% |
| Also smaller inlining limits | 15%, and the warm-up ended by itself after 17 s | 29% |

Our wrong guess was that a longer warm-up would do. It changed nothing alone, because the first real timeout, refusal or
table growth hit an uncommon trap and discarded the compiled code. With traps off, every branch is compiled in advance.

| Further change | Gain |
|---|---|
| No concurrent refinement on Java 17 | Refinement threads fell from 3% to 8% of the samples to none. Pooled requests are old objects whose reference fields are written for each update |
| `AlwaysPreTouch` with a fixed heap | 87.0% to 98.4% at 100,000/s as first traffic, and 98.2% to 99.999% at 200,000/s later. First touches are slow in a virtual machine. It applies to labs of 10,000 networks or more; one network's heap is too small to need it |
| Java 25 against 17, baseline commit, 32 cores, three runs each at 1,000,000/s | 90.6%, 95.0%, 96.9% against 92.9%, 96.7%, 97.0%: no difference beyond the noise |

After these changes a host compiled about 50 more methods in the first 2 s of a reset, and discarded one: the adaptive
allocator's `allocate`. We switched to the pooled allocator; that was not measured alone.

The price is the start: a daemon reports ready after up to 25 s of warm-up, although it answers from its first log sync.

## The start of one node

A node of one network took 10 s to report ready on 32 cores, against a goal of 5 s. `benchmarks/node-start` measures that. A log of each
round showed 35 CPU seconds of compilation on 10 threads, and then seconds more for code that runs once in a pass of an event loop and
reaches its threshold late.

The trials are single runs beside other builds (load average about 16), with the JVM's own inlining limits, so only the rounds compare.

| Options | Rounds until the compiler is quiet | Ready after |
|---|---|---|
| Warm-up begun with the host, and quiet at a fortieth of the machine | 8 | 13.4 s |
| Also compile thresholds at a fifth | 5 | 9.8 s |
| Also 30 compiler threads | 4 | 10.8 s |
| Also a class data archive | 5 | 10.7 s |
| Thresholds at a fifth, with the smaller inlining limits | 4 | 9.5 s |

We kept the first three rows, the two options only on 4 cores or more. On the idle machine the node was then ready after 8.1, 8.3 and
7.3 s, not in turns with the old version. About 2.4 s of that precede the warm-up.

The class data archive was dropped. It must be written again for each jar and JDK, so the restart of an upgrade would have none. JDK 25's
ahead-of-time cache has the same limit and was not tried. The larger inlining limits lengthen the start, and were kept for the
capacity that they add ([host-cost.md](host-cost.md)).

## One trap for each method

`PerMethodTrapLimit=0` also disables loop predication and the intrinsics of `Class.cast` and `Objects.checkIndex`. With a limit of 1, a
method is compiled without its untaken branches until one of them is taken. `bench mass-reset --rate 1000000,1000000 --duration 3` at
`1a9119f`, alternating labs on 32 cores:

| Limit | First phase, in time | Second phase, in time | Its µs a question |
|---|---|---|---|
| 0 | 63.0% (contended), 87.6%, 81.1% | 70.1%, 88.5%, 86.5% | 22.6, 21.4, 21.1 |
| 1 (`afa6798`) | 66.9%, 68.2%, 75.7% | 92.5%, 96.3%, 93.2% | 21.0, 20.2, 20.2 |

The first reset is the one that counts, so the limit stays 0.
A compilation log of one table showed 83 distinct traps with the limit at 1, many of them in Netty and fastutil, where no warm-up can be sure to reach them.

## Speculative traps

Five traps remained with the limit at 0, because speculation on types has a limit of its own, which the vector code needs
([vector-hash.md](vector-hash.md#vectors-without-uncommon-traps)). In a mass reset, three were null checks where a pool first ran empty, and discarded the code that creates a request.
Each round of the warm-up now sends a larger spike than the last. The next log had no trap outside the HTTP API.

The lighter warm-up of a [small node](small-node.md) was first used everywhere, with an earlier end. In `mass-reset --rate 1400000` as first traffic, it left 5.2 s of
compilation against 3.7 s, and 94.6% in time against 98.2% (one clean lab each). Hosts on 4 cores or more have the full load again.

## With the verifier on flat arrays

A log of compilations and class loading in the first traffic of `steady`, `mass-reset`, `single-reset` and `question-flood` showed a host discarding none of its hot code.
It compiled 4 to 38 small methods, in at most 0.3 CPU seconds. In a table with one large incident, the index of leaks loaded fastutil's sublist class, and that discarded
ten methods, four of them the verifier's. It now copies the range.

The load generator compiled 84 methods in `steady`, and a relay 101, mostly those that run once in a pass of an event loop. Both now have lower thresholds, and the generator
runs its citation check in advance. Half of each round of a host's warm-up sends single updates for the same reason.

Three quarters or more of the collector's time in a reset were page faults. A host of many networks therefore allocates and drops 160 KB for each during its warm-up.
`bench mass-reset --rate 2000000,2500000 --duration 2` at `b4048a5a`, one lab each on 32 Zen 3 cores, with 256 KB:

| Variant | In time, % | Hosts' µs a question | Their pauses, ms | Their compilation, s | Their GiB at the start |
|---|---|---|---|---|---|
| No pre-touched heap | 79.2, 52.5 | 11.9, 13.5 | 148, 336 | 2.8, 0.9 | 5.7 |
| Pre-touched | 85.4, 64.6 | 11.1, 11.6 | 0, 100 | 3.6, 0.7 | 15.4 |
| Also a poll interval of 4 ms, and 4 generator threads in place of 8 | 93.6, 74.5 | 10.3, 10.4 | 0, 138 | 3.9, 1.5 | 15.6 |
| Also `PerMethodTrapLimit=1` | 80.3, 75.8 | 11.8, 9.4 | 0, 106 | 15.2, 3.1 | 16.9 |

The first two labs lost 21 CPU seconds each to the VM's neighbors, and the others 6 and 2. The heaps held at most 1.9 GB, hence the smaller amount that ships. Of the third row, the generator's threads and the
stream loops' interval ship; a saturated verifier loop never waits. The trap limit stays 0: 1 is a tenth faster once compiled again, and loses the first reset.
