# Other routers rejected an aggregate with `HOPPROOF-AGGREGATE` whose AGGREGATOR had another ASN

A model found it while testing 87acd770 on FRR 8.4.4 and 10.3. The aggregate's own map had `set aggregator as`, its path had an AS_SET, and there was no leak.

**Cause.** The [fix for nested aggregates](bug-nested-aggregate.md) replaced `7909:7` with `7909:8` on iBGP export. That mark exempts a route from verification only with the network's ASN in AGGREGATOR.

**Fix.** The replacement is a mark of its own, `7909:11`, which exempts a route whatever its AGGREGATOR. An aggregate that inherits it still counts as lacking the map. eBGP import deletes a forged one.

**Cost.** One more scan of each UPDATE's large communities; not measured.

**Tests:** `AggregateTest.anotherRoutersAggregateWithAForeignAggregatorIsNotVerified` and `anAggregateThatInheritsAnotherRoutersMarkKeepsItsLeak`.
