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
  `BenchTest` needs that much within twice the limit, so short delays throughout a phase do not add up.
  The evidence comes from a thread in each host and relay that reads none of the product's timers. Without a stall the old assertions apply.
- A stall is time that the machine withheld: an event loop's run-queue delay, a runnable loop that gets no CPU time (steal on a virtual machine), or the monitor's own lateness.
  Computing and blocking do not count, nor does the part of a garbage collection beyond the daemons' target of 20 ms.

**Limits.** A stall excuses all timed-out lookups of its phase of `BenchTest`, however many. A loop that waits for a slow disk is not excused.
On a machine that is starved throughout, the evidence is always there, and `TimingTest` alone holds the claims. Its rolling restart has fixed answers in place of provers.

A lab also took a process that another program had stopped for one that it had paused, and left out its counters. It now waits for them.

**No bug:** the 390 to 400 answers of `RelayBenchCommandTest` are the questions offered, which no stall changes.

**Cost.** `TimingTest` adds about half a minute of one core.

**Test.** `TimingTest`, and `LabTest.countersAwaitAProcessUnlessTheLabHasPausedIt`.

A second model reviewed the result and found it still weaker in two places: in `StandbyLabTest`, delays that are scattered over a second add up to a stall, and in `BenchTest`, one stall excuses all timeouts of its phase.
