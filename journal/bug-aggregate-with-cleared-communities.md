# An `as-set` aggregate whose own map has `set community none` keeps its leaks

**Open.** A model found it while testing 87acd770 on FRR 8.4.4 and 10.3. The leaks stay in use (`would_reject`), with an alert, although no rejection could withdraw the aggregate.

**Cause.** The [exemption](bug-aggregate-with-own-map.md) requires a standard community. Without one, the aggregate looks like one without any map whose routes have no communities, and which a rejection would withdraw.

No fix was tried. The manual now states the exemption's condition.

**Test:** `AggregateTest.anAggregateWithClearedCommunitiesKeepsNoLeak`, an expected failure.
