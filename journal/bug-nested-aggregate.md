# A rejection withdrew, without a warning, an `as-set` aggregate that covered another router's aggregate

A model found it while testing 74dbd1ee on FRR 8.4.4 and 10.3; 0.3.0 has it too. Only the inner aggregate had `HOPPROOF-AGGREGATE`.

**Cause.** The outer aggregate inherited that map's mark, `7909:7`, so the node did not apply the [fallback](bug-as-set-aggregate.md).

**Fix.** On iBGP export `frr.conf` replaces the mark with [`7909:11`](bug-aggregate-with-foreign-aggregator.md), which also keeps the aggregate from being verified.

**Cost.** One more route map entry on iBGP export; not measured.

**Test:** `FrrRecoveryTest.recognizesAnAsSetAggregateWithoutItsRouteMapThatCoversAnotherRoutersAggregate`.
