# `FailoverClient` withdrew a held leak after a timeout

Found by a model, testing 0.5.0: the host with the hold was paused for 4 s, the program repeated the route, and the standby's `stale_log` ended the hold.

**Cause.** `Repeater.advanceRequest` preferred any answer to a timeout, and `settleRoute` withdrew the route from the other host.

**Fix.** A repeated leak waits for the host that has it. That host's timeout or overload is reported with `leak_held`, the route stays there, and the late result is a change.

**Cost.** Such a request can take the whole timeout, and not 180 ms.

**Test.** `RepeaterHoldTest.leakStaysRejectedUntilAnswersRefuteIt`; `timeoutOfAnotherPathIsNotHeld` bounds the fix.
