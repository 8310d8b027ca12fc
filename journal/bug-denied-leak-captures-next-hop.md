# In BIRD, a denied leak took the traffic of valid iBGP routes

A model found it while testing 0.5.0. The leak covered an iBGP next hop, and was more specific than the route to it.

**Cause.** A denied leak stays in the master table, where next hops resolved. Only the configuration for rejections had tables without BGP routes for that.

**Fix.** The files for filters have those tables too. `DifferentialTest` now runs the scenarios that both ways to enforce need against both, so that no guard exists for only one. FRR's filter so gained the guard of the node's subnet.

**Cost.** An iBGP next hop no longer resolves through a BGP route.

**Test:** `DifferentialTest`, scenario `NEXT_HOP_LEAK`.
