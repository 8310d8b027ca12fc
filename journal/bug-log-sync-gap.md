# On 2 cores a node once had no log sync for 30 s, and the cause is unknown

It showed in one of three runs of `EnforcementControlTest`, whose lab has one replica, and failed three tests ([suite-duration.md](suite-duration.md)). It remains open.

**Known.** Pausing the replica for 1 to 12 s did not reproduce it. Two bugs that models found on 72a28ff1 have this symptom:

- [A failed `socket()` call](bug-descriptor-exhaustion.md) left a sync waiting for good. It needs a process or a machine that is out of file descriptors.
- [16 half-open connections](bug-half-open-connections.md) at one replica cut a host off from the log.

**Not known.** Whether either occurred in that run, whether the replica or the node was merely starved of CPU, and whether the node would have recovered. The processes' output was deleted with the test's directory.
The one timeout of `gobgpReportsLeaksOverBmp` left no output either, and nothing connects the two.

**What a recurrence leaves.** A failed test keeps its temporary directory, also one that belongs to its class, and the output is in `control/*.log` of the lab there. A lab that creates its own directory
deleted it even after a failure. Under Maven it now first copies the output to `target/lab-output/` of the module, and the test's output names the copy.

**Test.** None shows the gap. `LabLifecycleTest.temporaryLabKeepsTheOutputOfItsProcesses` covers the copy.
