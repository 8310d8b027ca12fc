# Leaks stayed in use inside an `as-set` aggregate that no rejection could withdraw

A model found it while testing 74dbd1ee on FRR 8.4.4 and 10.3. It was in no release. The aggregate's own route map replaced its standard and large communities.

**Cause.** The [fallback](bug-as-set-aggregate.md) inferred inheritance from the missing mark of `HOPPROOF-AGGREGATE` alone.

**Fix.** An aggregate is exempt if it has standard communities, and no `local-AS`, verdict, neighbor or import token. Once its prefix has failed that test, it counts for the rest of the session,
because withdrawing a rejection also withdraws the evidence.

**Cost.** A map that replaces only the large communities can pass the test, and the session's first rejection inside then withdraws the aggregate briefly.
A map [with `set community none`](bug-aggregate-with-cleared-communities.md), or one [added later](bug-aggregate-map-added-later.md), is not exempt.

**Tests:** `AggregateTest.anAggregateWithReplacedCommunitiesKeepsNoLeakUntilItInheritsFromARejection` and `anAggregateWithItsRoutesNeighborKeepsItsLeak`.
