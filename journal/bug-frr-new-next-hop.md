# FRR 8 never showed the node a leak with a new next hop

A model found it while testing 0.5.0. 8 of 8 leaks from a route server's clients stayed in use, and the node listed none.

**Cause.** After the policy, FRR 8's BMP reports a route with an unresolved next hop as withdrawn, and does not report it again once zebra has resolved it.

**Fix and cost.** Those of [the crash](bug-frr-bmp-crash.md): a BGP session gets a route when it becomes valid. That also ended another find, in which leaks that were withdrawn during FRR's first BMP table stayed listed.

**Test:** `UnusualRoutesTest.aLeakThatIsTheFirstRouteWithItsNextHopIsRemoved`.
