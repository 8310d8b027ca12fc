# A stalled process failed `SealedAnswersTest`, `BenchTest` and `StandbyLabTest` without a product bug

A model found it by reading the tests of 72a28ff1, and another showed it with pauses. `SealedAnswersTest` later failed on 2 loaded cores, with 9 refusals.

**Cause.** Each test forbade what the design gives after a stall.

| Test | Forbade | Design |
|---|---|---|
| `SealedAnswersTest` | Any refusal | A request that has waited too long is refused as `overloaded` |
| `BenchTest` | 0.1% of live questions | A lookup at a relay that is silent for 80 ms becomes a live question |
| `StandbyLabTest` | `unreachable` while one host is lost | The other host is down after 250 ms of silence, beyond its round trips |

**Failed attempts.** Accepting `overloaded` after 30 ms, lookups that never time out, and repeating `unreachable` after a timeout all passed with pauses.
A model that wrote none of them judged them weaker, since they hid a spurious refusal, a spurious timeout and a slow failover, so they were undone.
The first `StallMonitor` counted every runnable event loop as stalled, so the product's own blocking I/O excused itself.
Another model showed it: with the relays' loops blocked for 250 ms in every 500 ms, the old `BenchTest` failed and the new one passed.

**Fix.** Each claim is checked twice.

- `TimingTest` checks it without exceptions in virtual time, on real relays, endpoints and verifiers, with pauses just short of each limit. It also bounds the time of a failover, which no test did.
  Six planted defects must be detected: an early refusal, two spurious lookup timeouts, two slow failovers and an early silence timeout.
- The tests on real processes accept only the designed outcome, and only if `StallLog` shows a stall at that time, of half the limit that was exceeded; the half allows for its resolution of 10 ms.
  `BenchTest` records when each lookup fails and each live question is sent, and needs the stall just before that time, within twice the limit.
  `StandbyLabTest` needs it in one process, within the limit.
  The evidence comes from a thread in each host and relay that reads none of the product's timers. Without a stall the old assertions apply.
- A stall is time that the machine withheld: an event loop's run-queue delay, a runnable loop that gets no CPU time (steal on a virtual machine), or the monitor's own lateness.
  Computing and blocking do not count, nor does the part of a garbage collection beyond the daemons' target of 20 ms.

**Limits.** A loop that waits for a slow disk is not excused.
On a machine that is starved throughout, the evidence is always there, and `TimingTest` alone holds the claims. Its rolling restart has fixed answers in place of provers.

A lab also took a process that another program had stopped for one that it had paused, and left out its counters. It now waits for them.

**No bug:** the 390 to 400 answers of `RelayBenchCommandTest` are the questions offered, which no stall changes.

**Cost.** `TimingTest` adds about half a minute of one core.

**Test.** `TimingTest`, `StallsTest`, and `LabTest.countersAwaitAProcessUnlessTheLabHasPausedIt`.

## Review

A second model found the first version weaker than 72a28ff1 in two places. A third planted a defect for each, at a load average of 60 to 150 on 32 cores.

| Test | First version | Planted defect | First version's result | Result now |
|---|---|---|---|---|
| `StandbyLabTest` | Added the stalls of all processes over a second | A host is down at its first overdue reply; all on 2 cores | Passed, with 413 `unreachable` | Fails |
| `BenchTest` | One stall excused its whole phase | Every twentieth lookup fails; the relays stop once for 60 ms | Passed | Fails in one of three cases; the machine's own stalls excused the others |

Without a defect, `StandbyLabTest` passes while a host stops for 400 ms in every 1.2 s (25 `unreachable`), and `BenchTest` passes with stops of 60, 150 and 400 ms.

Two attempts failed. The stalls of all processes within 500 ms still excused 257 planted `unreachable`, since some process nearly always waits for a CPU.
A bound of two live questions for each excused lookup was too tight: 52 lookups led to 107.
