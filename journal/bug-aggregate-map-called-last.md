# Following the advice to call `HOPPROOF-AGGREGATE` last could let one leak withdraw the aggregate

A model found it while testing 87acd770 on FRR 8.4.4 and 10.3. The aggregate's own map set large communities without `additive` before the call. The node gave no warning.

**Cause.** `HOPPROOF-AGGREGATE` deletes `local-AS` only beside a rejection's large community, which the own map had replaced. It still adds `7909:7`, which disables the [fallback](bug-as-set-aggregate.md).

**Fix.** Only the advice changed: the manual and `frr.conf` now require `additive`. **Open:** a map that replaces the large communities before the call still loses its aggregate while a leak lies inside.
Deleting `local-AS` unconditionally was not tried, because it would announce an aggregate that has this community on purpose.

**Test:** `AggregateTest.anAggregateWithTheRouteMapThatInheritsFromARejectionKeepsItsLeak`, an expected failure.
