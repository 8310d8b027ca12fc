# `status` advised calling `HOPPROOF-AGGREGATE` last, which could announce a `local-AS` aggregate to eBGP neighbors

A model found it while testing 22ceec38, before 0.4.0 was released.

**Cause.** That map [deletes an earlier `local-AS`](bug-aggregate-loses-local-as.md) during a rejection. The manual had the right order, but the warning did not.

**Fix.** The warning gives the manual's order.

**Cost.** None.

**Test:** `FrrRecoveryTest.announcesAnAsSetAggregateWithoutItsRouteMapAndKeepsTheLeaksInside` checks the warning.
