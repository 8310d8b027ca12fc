# Most of a burst of policy edits at three hosts failed

A model found it with `StandbyTest`: of 30 edits that are sent to three hosts at once, it requires that 5 are acknowledged, and that failed in 14 of 80 runs. No acknowledged edit was lost.

- **Measured.** 13 to 18 edits were acknowledged in 20 runs at 1b5a8ba4, and 4 to 13 in 14 runs at bb33cdf4, with the in-sync set. With the fix, all 30 were in each of 30 runs. The machine was loaded each time.
- **Cause.** A standby took over whenever it saw no pending change, and so voided the one that the committer had just begun. The in-sync set lengthened the time before it saw one.
- **Fix.** The standby first puts a request into the committer's queue. The committer replies in its turn, and starts no change until the takeover, or for 3 s.
  The fence still decides, so a timeout costs at most one failed change.
- **Rejected.** Repeating a voided change by itself could apply it after its client had given up and made a later one elsewhere.
- **Cost.** One call and one sync before a takeover, not measured. A takeover from a committer that replies to heartbeats but makes no progress starts 3 s later.
  The call is new, and is not sent to a host of 0.3.0, which takes over as before.
- **Tests.** `StandbyTest.acknowledgesSeveralOfABurstOfEditsAtThreeHosts` and `acknowledgesEveryChangeOfABurstOfAllKindsAtThreeHosts`, `CustomerFaultTest`.
