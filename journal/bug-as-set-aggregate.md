# In FRR, rejecting a more specific prefix withdrew the router's whole `as-set` aggregate (partly open)

A model found it while testing 72a28ff1 on FRR 8.4.4 and 10.3.

**Cause.** FRR merges the communities of every covered path into the aggregate, including the rejection's `no-export`, `local-AS` and `7908:2`. The nodes also took the aggregate's AS_SET for a malformed path.

**Fix.** `frr.conf` has the route map `HOPPROOF-AGGREGATE`, which deletes the inherited communities and adds `7909:7`. The node gives such a route no verdict, and import deletes a forged marker.
A rejection now has only `local-AS`, which FRR also keeps from eBGP, so a covered route's own `no-export` still reaches the aggregate.

**Tried and undone:** sparing an aggregate that lacks the map, by giving the rejections inside it no well-known community. [FRR then announced them](bug-rejection-announced.md).

**Fix for an aggregate without the map.** An outbound route map of FRR 8.4.4 cannot match a local origin (`match peer` sees the receiver), but only an originated route has no next hop. A neighbor can forge that with `::` and a link-local address,
so import marks such routes with `7909:10`, and the maps toward the node and iBGP give any other `7909:8`. The node verifies no such route with the network's AGGREGATOR, so the other routers keep it.
For its own router it applies the fallback (`InheritingAggregates`): it alerts, and returns nothing for the prefixes inside. The mark does not depend on an AS_SET in the path, which a rejection itself would create, and so oscillate.

**Open:** without the map, the leaks inside stay in use (`frr_as_set_aggregate.py --require-rejection`). FRR filters on nothing before the export map that an aggregate does not inherit.
An aggregate that covers a route with the next hop `::` [inherits that route's mark](bug-aggregate-covers-link-local-route.md).

**Cost.** With the map, the aggregate loses a covered route's own `local-AS` while a rejection is covered. Its AS_SET still lists the leak's ASNs, as without hopproof.

**Tests:** `FrrRecoveryTest.announcesAnAsSetAggregateThatCoversARejectedPrefix`; `AlternativesTest.theNetworksOwnAggregateIsNotVerifiedAndIsAnAlternative`; `FrrRecoveryTest.announcesAnAsSetAggregateWithoutItsRouteMapAndKeepsTheLeaksInside`; `AggregateTest`; `DifferentialTest` (`AS_SET_AGGREGATE`).
