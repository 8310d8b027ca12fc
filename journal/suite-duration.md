# Duration of the test suite

`.ci/run` should take under 15 minutes on 32 cores. One run took about 660 s and another 1,046 s.

## Wrong guess: installation

We put the difference down to packages and downloads. Together they take under 75 s: `apt-get install` 35 s, `mmdebstrap` 12 s, and an empty
Maven repository 26 s. So `.ci/run` is unchanged. The likelier cause is the virtual machine's host, which withheld 24% of the CPU time that
the machine asked for over three hours, and over half in some minutes. The slow run's own steal time was not recorded.

## The critical path

Each module waits for the compilation and the longest test class of its dependencies, and most of those classes wait for timeouts.
The figures are single runs of each part alone, on 2 or 4 cores.

| Change | Before | After |
|---|---|---|
| Maven without the optimizing compiler (a linted build without tests) | 167 s, 387 s of CPU | 109 s, 184 s of CPU |
| The prover's standby tests overlap (longest class) | 46 s | 17 s |
| `FreshnessTest` overlaps its tests (runs beside the prover's) | 28 s | 14 s |
| `HostTest` overlaps its tests | 28 s | 9 s |
| `LeakTrackerTest` overlaps its tests | 37 s | 24 s |
| Its test of 10,000 incidents saves every 50 ms | 24 s | 7 s |
| `NodeFaultTest` is split from `EnforcementTest` | 189 s | 100 s and 82 s |
| The archive's tests run beside the router tests | 59 s at the end | none at the end |

`EnforcementControlTest` (154 s) is now the longest class whose tests cannot overlap. `lab` and `lab-cli` also got more JVMs, which was not timed by itself.

With the parallelism of 32 cores on only 16, and 31% steal time, the whole suite took 941 s, about 60 s of it for one test's timeout.
On 2 cores it took 54 minutes before these changes.

Not tried: running the tests of `lab` beside those of `lab-cli`. It could save up to 2 minutes, but each module alone fills 16 cores.

## Failures that these runs found

- `WarmUpTest` expected the question count of 128 members, but the warm-up has 32 on fewer than 4 cores.
- A test in the log's `RecoveryTest` cut a leader off before its term's first entry was replicated. With the longer log, that replica won every
  election that the test expected the other to win.
- `SharedVectorsTest` got one unknown under load, and repeated only those with the reason `timeout`. The reason was not recorded. It now also repeats an unknown that took until the deadline.
- Unexplained: in one of three runs of `EnforcementControlTest` on 2 cores, the node had no sync with the lab's only log replica for 30 s or more, and
  three tests failed. The processes' logs were deleted with the temporary directory, which a failed test now keeps. Pausing such a replica for 1 to 12 s did not reproduce it.
