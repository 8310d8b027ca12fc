# The verifier's instructions

## Problem

The verifier's bookkeeping took 3.7 to 3.9 µs of a cold question in a lab, against 0.9 in a bare prototype. The goal is 1.3. [Three](verifier-memory.md) [earlier](batch-pipeline.md)
[attempts](verifier-tables.md) took it for a problem of cache misses, and gained almost nothing by prefetching.

**It was a problem of instructions: a cold update executed 24,900.** It now executes 12,100, and takes 0.6 of the time in a harness. In a lab on 32 cores the hosts save 1.1 µs a question.
**The goal is missed:** the bookkeeping is still about 2.4 µs in a lab, and the highest rate did not triple.

## Method

The harness is that of [verifier-tables.md](verifier-tables.md#method), with commitment format 2 and stubs for its two batches. Its resets have 5.1 ASNs, 20 communities and 1.37 questions for each update.
Unlike then, it ran with the daemons' `PerMethodTrapLimit=0`. The machine was a virtual AMD EPYC of 3.0 GHz at load averages of 15 to 90, on JDK 17.

The VM has no hardware counters, and timings of separate processes differed by 20%. So a throwaway JVMTI agent set the processor's trap flag for 100 to 400 updates, recorded each address, and mapped it to its inlined frames.
A step takes 20 µs. The counts include about 600 instructions of the harness, and vary by a few percent with the window and the compiler's choices.

I had estimated 8,500 instructions from the source, and planned for 2,900. Both were far too low:

| Construct, as C2 compiles it without uncommon traps | Instructions |
|---|---|
| A field of an object | 1 |
| A field of a flyweight over an `int[]` | About 7 |
| A field of a record in pages | 12 to 25 |
| Entering a counted loop, with its pre-loop and post-loop | About 60, so most of a loop over five hops |
| Hashing one community | 37 |

In the harness the old code ran at about 2.4 instructions a cycle. It did not wait much, which is why overlapping its misses did not help.

## Changes

Each row includes those above it. A time is the median of 7 to 13 alternating pairs in one process, with the old code as 1 (2,300 to 2,700 ns a question).

| Change | Instructions | Time |
|---|---|---|
| Before, with format 2 | 24,900 | 1 |
| A path keeps its communities unparsed, and a hop's tokens are parsed when it is asked | Not counted | 0.98, within the noise |
| A waiting path keeps its citations, and its last answer decides it. A lookup holds its first waiter and its end's position. A prover's commitment is one row of the directory | 20,600 | 0.81 |
| Evaluations and questions are pooled objects, not flyweights. One loop reads a path, in place of six over the batch. A new link is added and looked up in one method, and completed in another | 12,900 | 0.64 |
| A first Valid result compares nothing. An index is probed once for an insertion, and records are prefetched only if the last batch found some | 12,400 | 0.62 |
| The epoch check has no call. A timer is one due time. Ascending route ids are indexed when one is looked up. Verifiers also keep tokens for sealed answers, which is another change | 12,100 | 0.61 |

The same final code takes 0.89 of the time for a shuffled table, 0.76 for a grouped one, and 0.66 for warm verdicts.

The last row's timers and index show only in a lab, where they are cache misses: in one profiled pair, the bookkeeping fell from 1.58 to 1.47 times the hosts' other user-mode work.
`mass-reset` has ascending ids and withdraws nothing, so it never pays for that index. A session that does pays the old price, later.

`bench mass-reset --networks 40000 --seed 4421 --rate 1550000,2400000,3200000 --duration 3` on 32 otherwise idle cores, 0882fbb0 against 2320b577 (without the timers and the index), alternately. No verdict was wrong.
The virtual cores waited 30 and 2 s for real ones before, and 1 and 3 s after. In a third pair they waited 1,058 and 867 s, and both versions missed every rate.

| Updates/s | Hosts' µs a question, before | After | In time, %, before | After |
|---|---|---|---|---|
| 1,550,000 | 9.78, 10.11 | 8.94, 8.80 | 99.6, 100 | 100, 100 |
| 2,400,000 | 7.98, 8.29 | **6.98, 7.07** | 96.0, 94.1 | 98.3, 99.0 |
| 3,200,000 | 8.73, 9.16 | 7.75, 7.97 | 58.9, 60.7 | 68.9, 68.2 |
| `WarmVerdict -p networkCount=15000`, million paths/s | 6.1, 6.2 | **8.0, 8.5** | | |

At 2,400,000/s the hosts' loops compute for 70% of the time (81 to 84% before), send for 3%, and wait 10% for a core and 17% for input. Warm verdicts now match OpenBGPD's 8.0 to 8.7 million, and do not beat it.

| Also | Before | After |
|---|---|---|
| The tick over 3,000 idle tables, % of an event loop, in the harness | 0.6, 0.8 | 0.3, 0.2 |
| Live bytes a route, 10,000,000 routes | 31.6 | 31.9 |
| Leaks in a profiled lab, ns a question. A new incident was saved twice. The labs' rates differ | 344 | 171 to 257 |

The tick's 6% in [verifier-tables.md](verifier-tables.md) did not recur. While the directory changes, no table is idle.

## Why the last answer may decide a path

The citations are those of one read, plus answers that this event loop has verified since. They count only if the directory, the log's usability and the verifier's own policy are those of that read,
and only if `VerdictRules` finds them Valid. Everything else takes the general step, which reads the cache again: any other outcome, an answer from another event loop, a request for proofs.
`LastAnswerTest` has four cases that fail without the check of the view.

The path that starts a lookup is now woken only by that lookup, and not by another answer at its end. A withheld lookup therefore delays it until its hedge timer.

## What failed

| Attempt | Result |
|---|---|
| The second row alone, on the old flyweights | I expected 0.6. It removed a pass and kept the cost of each access |
| Probing without a branch | No visible gain, and more instructions. Removed |
| Counted loops over the communities, so that C2 drops the bounds checks | It kept them: 725 and 566 instructions for the two loops, against 495 and 447 |
| Prefetching the free end of a session's pages | 1.02 in the harness, and nothing in a lab's profile. Removed |
| `-XX:LoopUnrollLimit=0 -XX:-RangeCheckElimination`, `-XX:-UseCountedLoopSafepoints`, `-XX:UseAVX=2` | Within the noise |

Profiles put 10% in `CacheMemory.recordUse` and `NetworkVerifier.addTableCount`, which run a few times a second. I took that for G1's barriers again. But an `arraycopy` appears under the second, which calls none.
Code without debug information is charged to the next cold call, so those samples are probably the hash loop and the allocation of pages.

## What stands in the way

A profiled lab of 20,000 networks on 10 cores of the busy machine, at 700,000/s. Hosts took 5.1 to 5.4 µs a question, of which the bookkeeping is 2.4:

| Part | ns a question |
|---|---|
| Storing the path and the route, with the allocation of their pages | 470 |
| Planning and asking | 460 |
| Waking, deciding and delivering | 350 |
| Prefetching links and commitments | 280 |
| Reading the path | 180 |
| Hashing and queueing the update, writing the answer, sending the lookup, and the rest | 660 |

That is about 3.0 µs an update, where the harness needs 2.0, and 1.4 at its best. I take the difference for memory: dozens of sessions on a loop, and the transport's buffers, leave little in a core's cache.
The 3.7 µs before were in such a lab at 400,000/s, with format 1 and 100 routers, so the two are no pair.

| Idea, not built | Why not | Estimated gain, ns |
|---|---|---|
| Link entries of 16 bytes, with a sweep for each directory | The epoch check is about 90 instructions an update. A sweep costs each cache's size for each sync, and event loops with different directories share a cache | 100 to 200, from the smaller table |
| Pages from slabs in the old generation | An update adds about 550 bytes, which are zeroed, written and copied. Slabs need explicit release, and pin memory that a compaction returns today | 150, and shorter pauses |
| Hashing the tokens only when a path's ASNs are known already | 750 instructions. A held leak needs one id for one path, also once its table shares tokens | 70 |
| Uncommon traps | 15,700 instructions against 20,600 for the second row. They [lose the first reset](jit-warm-up.md#one-trap-for-each-method) | 300 |
| `-XX:-OmitStackTraceInFastThrow`, which makes null checks traps again | 20,000 against 20,600; not timed in a lab | 50 |

Without traps, a call that the warm-up had not reached when its method was compiled stays a call for good. `-XX:+PrintInlining` shows `call site not reached` for accessors on the usual path.

## Next

1. Find a warm-up, or a scope for the trap limit, under which the verifier's classes keep their uncommon traps. That is the largest single item.
2. Cut the bytes of an update: 310 of the path, 64 of a link's details, and about 140 of its entry with the table's growth.
3. Count instructions before each change. The estimate from the source was wrong by a factor of three.
