# In FRR a leak removes a valid IPv4 route from an IPv6 iBGP session, despite its alias (open)

A model found it while testing 1ca710b6 on real routers. The node advises an alias that the route already has.

**Cause.** The alias of every iBGP route is ignored, since it can be another router's.

**Tried and undone:** using the alias if the next hop is unusable, with configurations that delete aliases on iBGP export. That passed the reproduction, but a second model showed that one router
with the configuration of 0.3.0 then sends the prefix's traffic to the leaker. The configurations keep the deletion. A community of its own for an iBGP session's alias is still to try.

**Tests:** `frr_internal_alias_ignored.py` shows the bug, and `AlternativesTest.anIbgpRouteNeverUsesAnAliasWhichMayBeAnotherRouters` the reason for the reversal.
