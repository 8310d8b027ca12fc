# One leak briefly withdrew an `as-set` aggregate whose own map replaces only its large communities

A model found it while testing 863cd0c4. It was in no release in this form. A route inside had a standard community, and the provider lost the aggregate for 66 ms on FRR 8.4.4 and 80 ms on 10.3.

**Cause.** The node [exempted such an aggregate](bug-aggregate-with-own-map.md) from the fallback until it had inherited `local-AS`, which is the withdrawal itself.

**Fix.** The exemption is removed. The node rejects a leak inside an `as-set` aggregate only if that has the mark of `HOPPROOF-AGGREGATE`.

**Cost.** An aggregate whose own map replaces both kinds of community keeps its leaks again, with an alert, until that map calls `HOPPROOF-AGGREGATE`.

**Test:** `AggregateTest.anAggregateWithoutInheritedLargeCommunitiesKeepsItsLeak`.
