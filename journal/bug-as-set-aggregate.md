# In FRR, rejecting a more specific prefix withdrew the router's whole `as-set` aggregate (partly open)

A model found it while testing 72a28ff1 on FRR 8.4.4 and 10.3.

**Cause.** FRR merges the communities of every covered path into the aggregate, including the rejection's `no-export`, `local-AS` and `7908:2`. The nodes also took the aggregate's AS_SET for a malformed path.

**Fix.** `frr.conf` has the route map `HOPPROOF-AGGREGATE`, which deletes the inherited communities and adds `7909:7`. The node gives such a route no verdict, and import deletes a forged marker.
A rejection now has only `local-AS`, which FRR also keeps from eBGP, so a covered route's own `no-export` still reaches the aggregate.

**Tried and undone:** sparing an aggregate that lacks the map, by giving the rejections inside it no well-known community. [FRR then announced them](bug-rejection-announced.md).

**Open:** without the map, a rejection inside the aggregate withdraws it (`frr_as_set_aggregate.py`), and the network's other routers reject it for its AS_SET, with or without a leak. An outbound route map of FRR 8.4.4 cannot match a local origin (`match peer` sees the receiver),
and a neighbor with a link-local next hop can forge the aggregate's AGGREGATOR and its missing next hop, so they cannot exempt a route from verification (`frr_aggregate_at_other_router.py`).

**Cost.** With the map, the aggregate loses a covered route's own `local-AS` while a rejection is covered. Its AS_SET still lists the leak's ASNs, as without hopproof.

**Tests:** `FrrRecoveryTest.announcesAnAsSetAggregateThatCoversARejectedPrefix`; `AlternativesTest.theNetworksOwnAggregateIsNotVerifiedAndIsAnAlternative`.
