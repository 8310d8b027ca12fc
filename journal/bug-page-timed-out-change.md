# The page declared a change lost that took effect later.

Found by a model, testing 0.5.0 in Chromium. With two replicas paused, an exemption "has not taken effect; repeat it" after 14 s.

**Cause.** The page took a later report without the change as final. The node and the log go on with a request that the browser has abandoned.

**Fix.** It says that the change has not taken effect yet, and still may.

**Cost.** None known.

**Test.** `PageStateTest.aChangeThatTimedOutMayStillTakeEffect`.
