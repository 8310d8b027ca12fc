# Leaks stay in use inside an `as-set` aggregate that lacks `HOPPROOF-AGGREGATE`, even if no rejection could withdraw it (open)

A model found it while testing 74dbd1ee on FRR 8.4.4 and 10.3. The aggregate's own route map replaced its standard and large communities. The node alerts. In 0.3.0 those leaks were rejected.

**Cause.** The [fallback](bug-as-set-aggregate.md) infers inheritance from the missing mark of `HOPPROOF-AGGREGATE`.

**Tried and undone:** exempting an aggregate with standard communities and no inherited large one. [A leak then withdrew other aggregates](bug-aggregate-exemption.md), which is worse.
An aggregate with a community of its own map reaches the node exactly as one that inherited it, so only a rejection tells them apart.
A probe route without `local-AS` was considered and not run: it would have to stay inside the aggregate to notice a changed map, and would keep the aggregate announced after its last route.

Calling `HOPPROOF-AGGREGATE` last in the own map gets the leaks rejected, on both versions.

**Test:** `AggregateTest.anAggregateWithReplacedCommunitiesKeepsNoLeak`, an expected failure.
