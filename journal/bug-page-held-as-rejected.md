# The page and `status` counted every held leak as rejected.

Found by a model, testing 0.5.0 in Chromium. They said "3 leaks stay rejected" in report-only mode, with an exemption, and for the host's other networks.

**Cause.** The warning was the host's, and had only the tracker's count of holds.

**Fix.** It is the network's. It counts the holds, and separately the routes that the host has its routers reject, summed over the routers. Over the limit, or with a router that keeps some leaks, that is an upper bound, and says so.

**Cost.** The warning has moved from `/status` to the network's status.

**Test.** `EnforcementHealthTest`, `PageStateTest.aLogOutageIsShownEarlyAndNeverAsTheEndOfALeak`.
