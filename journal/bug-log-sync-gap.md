# On 2 cores a node once had no log sync for 30 s, and the cause is unknown

It showed in one of three runs of `EnforcementControlTest`, whose lab has one replica, and failed three tests ([suite-duration.md](suite-duration.md)). It remains open.

**Attempts to reproduce it.** A model ran a lab like that test's on 2 cores, with 72a28ff1 and with a49c5a72. Each fault lasted 45 s and ran once. Both versions behaved alike.

| Fault | The node's log became stale | Afterwards |
|---|---|---|
| The replica, the node or both run for 20 ms in every 2 s | No | |
| The replica runs for 3 ms in every 3 s | Yes | Healthy within 0.1 s |
| The replica is paused | Yes | Healthy within 0.1 s |

So starvation explains the gap only if the replica had almost no CPU time for all of it. That is the designed result of a log without a majority.

**Two fixed bugs have this symptom, but neither is likely.** Their reproductions fail on 72a28ff1 and pass on a49c5a72.

- [A failed `socket()` call](bug-descriptor-exhaustion.md) left a sync waiting for good. But a lab's process exits when it cannot open its control files, which it reads continually. A node without descriptors did so on both versions.
- [16 half-open connections](bug-half-open-connections.md) cut a host off from the log. They need lost packets, and the test's node reaches its replica over loopback.

**Not ruled out.** A replica that had exited, for lack of memory or descriptors, gives the same symptom and would fail every later test of the class. The processes' output was deleted with the test's directory.
The one timeout of `gobgpReportsLeaksOverBmp` left no output either, and nothing connects the two. Neither has recurred in 20 runs on 2 loaded cores.

**What a recurrence leaves.** A router test's failure lists the lab's processes and the load average, and the end of the nodes' and the replica's output. A failed test keeps its temporary directory, with the output in `control/*.log`.
A lab that creates its own directory copies the output to `target/lab-output/` of the module.

**Test.** None shows the original gap. `StarvedLogTest` requires syncs to resume after the only replica and a host were paused past each timeout, and fails if a timed-out call is never completed.
`LabLifecycleTest.temporaryLabKeepsTheOutputOfItsProcesses` covers the copy.
