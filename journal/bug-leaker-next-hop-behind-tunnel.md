# Behind a TCP forwarder, an IPv6 leak with an off-link next hop stayed in use in FRR

A model found it while testing the fixes of 0.4.0 on real processes. The node listed the leak as rejected.

**Cause.** With a loopback listener the rejection had the leak's global next hop, as in 0.3.0, and FRR forwards on the link-local one.

**Fix.** The node sends [a rejection with each next hop](bug-rejection-behind-tunnel.md), which has the cost. The dummy address alone was tried first: without a route to it, every IPv6 leak stayed.

**Test:** `AlternativesTest.aLoopbackListenerSendsARejectionWithEachNextHopAndWithdrawsBoth`. A script that is not in the repository ran it on FRR 8.4.4 and 10.3.
