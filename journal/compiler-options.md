# Uncommon traps without branch profiles

[first-reset.md](first-reset.md) has since fixed the first reset, and compares these options again.

## Problem

The daemons ran with `PerMethodTrapLimit=0`, so that the first timeout or overload would not discard their compiled code ([jit-warm-up.md](jit-warm-up.md)). That also
turns off implicit null checks, loop predication and the traps behind type checks, and costs a tenth of every process's time.

Only one kind of trap loses the first reset: that of a branch which the warm-up never took. No option turns off that kind alone, but the compiler needs a branch profile to place one.
**So the daemons now keep their traps and collect no branch profile.** They also leave loops whole: most run about five times, and unrolling or removing range checks wraps each in two more.

Once compiled, a question costs hosts about a tenth less, and relays 14%. **A reset that is a host's very first traffic is no better, and near capacity it is worse than with the loop options alone.**

## Options

`bench mass-reset --networks 40000 --seed 5521 --duration 3` on a VM of 32 EPYC cores (family 25), JDK 17. No verdict was wrong. "First" is the hosts' first traffic, and compilation is the hosts' sum, with their waits for a core.

At 5dbfc3a6, three phases of 2,500,000/s, one lab each:

| Options | First: in time, % | Its compilation, s | Later: in time, % | Hosts' µs a question | Relays' | Wait of the virtual cores, s |
|---|---|---|---|---|---|---|
| No traps, as before | 86.3 | 5.4 | 97.7, 98.2 | 7.25, 7.26 | 1.40, 1.41 | 4.5 |
| A young generation of up to 3 GB, so no pause in the first phase | 80.2 | 6.2 | 91.4, 90.9 | 7.72, 7.58 | 1.50 | 1.9 |
| The parallel collector | 87.5 | 4.3 | 98.8, 96.1 | 7.20, 7.48 | 1.36, 1.39 | 2.8 |
| Whole loops, and `-OmitStackTraceInFastThrow` | **97.5** | 4.2 | 99.6, 98.2 | 7.01, 7.15 | 1.35, 1.36 | 0.5 |
| Traps, and `-C1ProfileBranches` | 47.9 | 39.6 | **100, 99.9** | **6.51, 6.70** | **1.22, 1.21** | 4.6 |
| The JVM's traps and profiles | 18.2 | 50.1 | 76.3, 84.6 | 7.78, 7.84 | 1.31, 1.34 | 55.6, so no evidence |

**The collector is not the limit.** I had suspected its pauses, and planned slabs outside the young generation. A phase without any pause was no better.
The "idle quarter" of [performance-0.5.0.md](performance-0.5.0.md) is mostly no reserve either: saturated phases show 9 to 13% idle, probably because the meter starts 200 ms before the first update.

The fifth row still lost its first phase. With the interpreter's profile off too, a flight recording of `jdk.Deoptimization` showed no trap of a branch's profile in a host's reset.
One host and one relay on 10 cores of a busy machine, 6,000 networks, three phases of 700,000/s:

| Options | Hosts' µs a question | Relays' | First compilation, s |
|---|---|---|---|
| As before | 7.10, 7.08, 7.30 | 1.19, 1.01, 1.06 | 1.4 |
| Traps, no branch profiles, whole loops (**chosen**) | **6.54, 6.48, 6.29** | 0.93, 0.86, 0.93 | 1.8 |
| Also no loop predication | 6.73, 7.38, 6.65 | 1.08, 0.90, 0.98 | 1.6 |
| Also no unswitching, partial peeling or split of conditions | 7.27, 6.77, 6.56 | 0.97, 1.01, 0.93 | 3.3 |

The hash code may have lost a little. `ProofCheckBenchmark` with batches of 64 and `ProofBuildBenchmark.buildTree`, all four JVMs at once on two cores each of the busy machine, means of 8 iterations with errors of 3 to 22%:

| Old options → new | 16 lanes | 8 lanes (`-XX:UseAVX=2`) | Scalar |
|---|---|---|---|
| A sealed answer, µs | 0.65 → 0.72 | 0.83 → 0.88 | 3.5 → 3.4 |
| A live answer, µs | 0.39 → 0.48 | 0.51 → 0.51 | 2.2 → 2.1 |
| A tree, ms | 5.7 → 6.4 | 7.4 → 7.1 | |

## The first reset

At 0b555f32, with the longer poll interval and with reports between members, two phases of 2,700,000/s on 32 cores. Each row has a lab without and one with the [prefetches](verifier-prefetches.md). This VM was slower than the first, and every phase overloaded it.

| Options | First: in time, % | Its compilation, s | Second: in time, % | Hosts' µs a question | Wait of the virtual cores, s |
|---|---|---|---|---|---|
| Chosen | 29, 29 | 19.9, 19.9 | 96, 84 | 7.05, 7.68 | 73.5, 10.8 |
| No traps, whole loops | 44, 47 | 13.8, 15.2 | 86, 85 | 7.81, 7.06 | 9.7, 3.6 |
| Chosen, and `-UseTypeProfile` | 45, 59 | 8.3, 9.8 | 78, 81 | 7.62, 7.40 | 3.8, 3.1 |

On another VM the chosen options had 97.1 and 98.5% of 2,900,000/s in time in two second phases, at 6.45 and 6.30 µs with 6 and 7 event loops for each host. Four further labs there had 2 to 54%, two of them with 8 loops.
Their virtual cores waited 8 to 245 s, and those of the first two 15 and 5 s. So these runs rank neither the loop counts nor the later phases.

Even without traps the first compilation had tripled since the first table. The cause that I found was new code that the warm-up never ran: a reset's leaks now make a host send notices, whose buffers and
types discarded the compiled code for messages. On 10 cores, with 8,000 networks and 2 relays, one lab each:

| Warm-up | First phase | Its compilation, s | In time, % |
|---|---|---|---|
| Leaks only by origins | 800,000/s | 6.2 | 86.4 |
| Also leaks by the neighbor, so it sends notices | 700,000/s | 2.8 | 95.8 |

The rates differ, so only the list of discarded methods compares: that of the second has none of the message path. **That change was not timed on 32 cores.**

I kept the traps because a host in production has had ordinary traffic before a reset, which takes them one at a time. A benchmark should therefore begin with a low rate, and say so.
If the very first reset matters more, `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-OmitStackTraceInFastThrow`, with the three profiles on, is the second row.

## What still traps

A new class at a call site, the first null at a cast, a class that was not loaded, and a descending loop that first runs once. To list them, record `jdk.Deoptimization` and `jdk.Compilation` with the flight recorder.

| Site | Cause | State |
|---|---|---|
| `NormalizedPath.loadUpdate` | A path of one ASN | The loop ascends |
| `VerifierGroup.getLoop` | `List.copyOf` has another class for the warm-up's two loops | An `ArrayList` |
| Each lazily filled thread-local array, and `RelayedSender.findDestination` | The warm-up's threads filled theirs before the method was compiled | Open when this was measured |
| `RefusedRoutes`, `FrameQueue`, the admission's session queue | The warm-up does not overload its host | Open |
| The index of leaks, the receiver of notices | Compiled in the first reset, 1 to 2 s for each host | Open |
