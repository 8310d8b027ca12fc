# An `as-set` aggregate keeps its leaks if it gets a map that replaces its communities during a session

**Open.** A model found it while testing 87acd770 on FRR 8.4.4 and 10.3. The leaks stay in use (`would_reject`), with an alert, until the session with the node is reset or the aggregate has `HOPPROOF-AGGREGATE`.

**Cause.** `InheritingAggregates` remembers for the whole session that a prefix has inherited any community, not only a rejection's, so the [exemption](bug-aggregate-with-own-map.md) no longer applies.

No fix was tried. The manual now states the exemption's condition.

**Test:** `AggregateTest.anAggregateWhoseCommunitiesAreReplacedLaterKeepsNoLeak`, an expected failure.
