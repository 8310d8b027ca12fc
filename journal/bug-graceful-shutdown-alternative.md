# FRR's `bgp graceful-shutdown` did not drain a prefix with a leak

A model found it while testing 6701a469 on FRR 8.4.4 and 10.3. Release 0.3.0 has it too.

**Cause.** In that state FRR sends every route to the node with the local preference 0. All tied, and the node returned the eBGP route instead of the other router's.

**Fix.** If all routes have the local preference 0, a usable iBGP route without GRACEFUL_SHUTDOWN excludes the routes with it.

**Cost.** The same holds for an iBGP route whose real local preference is 0, with which the router would have broken the tie by path. **Tests:** `AlternativesTest.aRouterInGracefulShutdownGetsAnotherRoutersRoute`; `DifferentialTest` (`GRACEFUL_SHUTDOWN`).
