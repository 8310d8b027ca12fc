# In FRR, rejecting a more specific prefix withdrew the router's whole `as-set` aggregate

A model found it while testing 72a28ff1 on FRR 8.4.4 and 10.3.

**Cause.** FRR merges the communities of every covered path into the aggregate, including the rejection's `no-export`, `local-AS` and `7908:2`. The nodes also took the aggregate's AS_SET for a malformed path.

**Fix.** `frr.conf` has the route map `HOPPROOF-AGGREGATE`, which deletes the inherited communities and adds `7909:7`. The node gives such a route no verdict, and import deletes a forged marker.
A rejection now has only `local-AS`, which FRR also keeps from eBGP, so a covered route's own `no-export` still reaches the aggregate.

**Not done:** a rejection without any well-known community would need no step for each aggregate. But a session that lacks `HOPPROOF-EXPORT` would then originate the leaked prefix. FRR tests these communities before the export map, so that map cannot delete them.

**Cost.** Operators add the map to each such aggregate; without it the bug remains. While a rejection is covered, the aggregate also loses a covered route's own `local-AS`. Its AS_SET still lists the leak's ASNs, as without hopproof.

**Tests:** `FrrRecoveryTest.announcesAnAsSetAggregateThatCoversARejectedPrefix`, `AlternativesTest.theNetworksOwnAggregateIsNotVerifiedAndIsAnAlternative`.
