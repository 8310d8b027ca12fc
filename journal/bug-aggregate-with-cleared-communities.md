# An `as-set` aggregate whose own map has `set community none` keeps its leaks

**Open.** A model found it while testing 87acd770 on FRR 8.4.4 and 10.3. The leaks stay in use (`would_reject`), with an alert, until the map calls `HOPPROOF-AGGREGATE`.

**Cause.** It is a case of [the aggregate with its own map](bug-aggregate-with-own-map.md). It looks like one that inherits standard communities from routes that have none.

**Attempt,** on both versions: exempting every aggregate without `local-AS` or an inherited large community. This leak was rejected.
But a leak then withdrew an aggregate whose map replaces only the large communities, for 74 ms on FRR 8.4.4 and 63 ms on 10.3. Not shipped.

**Test:** `AggregateTest.anAggregateWithClearedCommunitiesKeepsNoLeak`, an expected failure.
