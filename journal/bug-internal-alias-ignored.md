# In FRR a leak removed a valid IPv4 route from an IPv6 iBGP session, despite its alias

A model found it while testing 1ca710b6 on real routers. The node advised an alias that the route already had.

**Cause.** The alias `9236:n` of an iBGP route is ignored, since it can be another router's.

**Fix.** An iBGP session's alias has a community of its own, `7909:(1000 + n)`, which the node's warning names. It applies only if the route's own next hop is unusable.
The configurations of 0.3.0 never set it and delete all of `7909` on eBGP import, so no neighbor can forge it. The current ones also delete it on iBGP export.

**Tried and undone:** using `9236:n` if the next hop is unusable. One router with the configuration of 0.3.0 then sent the prefix's traffic to the leaker.

**Cost.** Operators set the new community on such sessions, as the script now does.

**Tests:** `AlternativesTest.anIbgpRouteWithoutAUsableNextHopTakesItsSessionsAlias` and `anIbgpRouteNeverUsesAnAliasWhichMayBeAnotherRouters`; `DifferentialTest` (`INTERNAL_ALIAS`). A script that is not in the repository ran it on FRR 8.4.4 and 10.3.
