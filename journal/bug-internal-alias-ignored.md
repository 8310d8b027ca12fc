# In FRR a leak removed a valid IPv4 route from an IPv6 iBGP session, despite its alias

A model found it while testing 1ca710b6 on real routers. The node advised an alias that the route already had.

**Cause.** The alias of every iBGP route was ignored, since it could be another router's. **Fix.** It applies if the next hop is unusable, and the shipped configurations delete aliases on iBGP export.

**Cost.** Operators load the configurations again. **Test:** `AlternativesTest.anIbgpRouteUsesItsAliasOnlyIfItsNextHopIsUnusable`.
