# FRR announced a rejection inside an `as-set` aggregate as the network's own route

A model found it while testing 392c8abd on FRR 8.4.4 and 10.3. It was in no release. The aggregate lacked `HOPPROOF-AGGREGATE`, and the export map deleted the network's large communities or set a tag.

**Cause.** So that [the aggregate](bug-as-set-aggregate.md) would not inherit `local-AS`, such a rejection had no well-known community. Only `HOPPROOF-EXPORT` held it back, by a large community and a tag.

**Fix.** That is undone: every rejection has `local-AS`, which FRR tests before any export map. A further match in the map would not be safe, since earlier entries can change what it matches.

**Cost.** A rejection would withdraw an `as-set` aggregate that lacks the map, so the node sends none inside one.

**Test:** `FrrRecoveryTest.announcesAnAsSetAggregateWithoutItsRouteMapAndKeepsTheLeaksInside`, whose export map sets a tag.
