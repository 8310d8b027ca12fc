# A rejection withdrew some aggregates without `HOPPROOF-AGGREGATE`, and the node did not alert (partly open)

A model found it while testing 504011a1 on FRR 8.4.4 and 10.3. The aggregate had another ASN in AGGREGATOR, ATOMIC_AGGREGATE (set or inherited), or, on FRR 8, a path that `set as-path exclude` had emptied.

**Cause.** The [fallback](bug-as-set-aggregate.md) required the network's ASN in AGGREGATOR. It also takes ATOMIC_AGGREGATE or an empty path for an aggregate without `as-set`, which inherits nothing.

**Fix.** A route with `7909:8` is an own aggregate with any AGGREGATOR. The ASN was no protection, since a neighbor can send any; import deletes a forged mark.

**Attempt,** on FRR 8: dropping the other two conditions. All three remaining cases kept their aggregates. But an aggregate without `as-set` whose map prepends then kept its leak in use, with a false alert, so this was undone.

**Open:** ATOMIC_AGGREGATE and the empty path (`frr_unrecognized_aggregate.py`, also with `--case atomic` and `--case exclude`).

**Cost.** None.

**Test:** `AggregateTest.anAggregateWithAForeignAggregatorKeepsItsLeak`.
