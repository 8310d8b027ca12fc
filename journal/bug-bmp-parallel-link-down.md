# Over BMP, one failed link of three unnumbered parallel ones ended all monitoring of the router

A model found it while testing 6701a469 on FRR 8.4.4 and 10.3. The node closed each new session at once, and listed no leak. No release has it.

**Cause.** FRR begins each session with a Peer Down for every neighbor that is down. That of the failed link has no address, so it matched the two other links, and [an earlier fix](bug-bmp-parallel-links.md) closed the session again. With two links it dropped the other link's role.

**Fix.** A Peer Down that names no exact peer is ignored unless a matching peer has sent a route. FRR sends the first ones before any route.

**Cost.** None. **Test:** `BmpSessionTest.aPeerDownBeforeTheTableLeavesTheParallelLinksThatAreUp`.
