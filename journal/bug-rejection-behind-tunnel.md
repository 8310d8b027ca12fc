# FRR behind a TCP forwarder kept leaks that the node listed as rejected

A model found it while testing the fixes of 0.4.0 on real routers. Release 0.3.0 has it for IPv4.

**Cause.** The session reaches a loopback listener, so the rejection's next hop is 192.0.0.8, which FRR cannot resolve without a route.

**Fix.** A loopback listener sends two rejections, under two path identifiers: one with 192.0.0.8 and one with the leak's next hop. FRR selects whichever resolves.
Either alone failed: the leaker [can choose a next hop that does not resolve](bug-leaker-next-hop-behind-tunnel.md). That case still needs the route to 192.0.0.8 that the manual requires.

**Cost.** Two routes for each rejection, only toward a router whose OPEN has the host name capability, as FRR's does by default. Without that condition, BIRD on the node's machine got them too. Not measured.

**Tests:** `AlternativesTest.aLoopbackListenerSendsARejectionWithEachNextHopAndWithdrawsBoth`. A script that is not in the repository ran it on FRR 8.4.4 and 10.3.
