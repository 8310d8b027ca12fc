# A miscompiled loop gave peers wrong locks

## Problem

In `bench federation`, restarted hosts logged that their tree lacked the root of its record, and up to 30% of the updates stayed `peering_unconfirmed` ([federation-bench](federation-bench.md)).
The share rose with each new epoch and never fell, and it began in the middle of a phase. That points to one process whose code changed.

## Cause

A trial build compared each peer's lock with a reference after every build. It fired on 5 of 28 VMs of one run, and twice in a few runs on one machine.
From the optimizing compilation of `NeighborLeaves.<init>` on, **the fourth word of every peer's patch was 0.** The key and the lock were right when computed again. JDK 17.0.15 had dropped the last iteration of:

```java
for (int word = 0; word < 4; word++) {
    patches[patchOffset + word] = (int) INT.get(key, 4 * word) ^ (int) INT.get(lock, 4 * word);
}
```

Such a tree is consistent with its root, so its proofs verify and no verdict is wrong. But no peer key opens its lock, and a build by other code gives another root.

The compilation log of a failing process showed the inlining: `readBytes` and `computeLock` were inlined, and `readSecrets` and the streams were not. With that forced and `-Xbatch`, the fault is deterministic. Six profiles, one JVM for each row:

| Options or code | Profiles with a wrong lock |
|---|---|
| Defaults; `-UseSuperWord`; `-EliminateAllocations`; `-PartialPeelLoop`; `UseAVX=2` | 5 each |
| `-DoEscapeAnalysis` | 6 |
| `-UseProfiledLoopPredicate`; `-UseCountedLoopSafepoints` | 2; 1 |
| `-RangeCheckElimination`; `LoopUnrollLimit=0`; `-UseLoopPredicate`; `-SplitIfBlocks` | 0 each |
| **The daemons' `compiler.jvm.options`,** which has the first two | 0 |
| JDK 25, defaults | 0 |
| **Two assignments in place of the loop,** defaults | 0 |

So nodes, replicas and relays were not exposed. Light hosts and one-shot commands were. We did not find the JDK's bug report.

With `readSecrets` inlined too, the compiler crashed in `PhaseIdealLoop::identical_backtoback_ifs`, in 3 of 20 random choices of inlining. None of the three crashed with the daemons' options, nor did the one that we tried with `-RangeCheckElimination` alone.

## Fix

- The loop is gone. `CompiledTreeTest` forces that compilation, and found a wrong lock in the old code.
- Other short loops could meet the same fault. So light hosts now have the daemons' options, and the launcher turns range check elimination off for the other commands.
- A host checks each neighbor's leaf against its policy after every build: the provider bit, and that a peer's key opens its lock. It neither commits nor serves a tree that fails. That costs two hashes for each peer.

## Wrong guesses

We suspected the directories that light hosts share, an input read at another height, and shared scratch state. Reading excluded all three.
Over 2,000,000 builds in stress tests, with random scheduling and inlining, found no wrong lock. The fault needed the real profile, with about one peer for each tree, and its inlining. The reference check in the real benchmark found it in minutes.
