# Since the in-sync set, more of a burst of policy edits at three hosts fail (open)

`StandbyTest` found it: of 30 edits that are sent to three hosts at once, it requires that 5 are acknowledged, and that failed in 14 of 80 runs. No acknowledged edit was lost.

**Measured.** The count that the test compares, which is one more than the acknowledged edits, was 14 to 19 in 20 runs at 1b5a8ba4, and 5 to 14 in 14 runs at bb33cdf4. The machine was loaded both times.
The others fail with "another host of the network took over", and can be repeated.

**Cause,** from reading. A new committer saves and copies its set before its change, so another host has longer to take over without seeing a pending change. No fix has been tried.

**Tests.** `StandbyTest.acknowledgesSeveralOfABurstOfEditsAtThreeHosts` keeps the bound, and is expected to fail now and then.
`losesNoAcknowledgedEditAmongConcurrentOnesAtThreeHosts` repeats the failed edits, and requires all 30 at each host.
