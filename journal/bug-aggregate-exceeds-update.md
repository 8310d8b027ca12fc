# An FRR `as-set` aggregate over 180 neighbors' routes no longer fit into an UPDATE

A model found it while testing 863cd0c4 on FRR 8.4.4 and 10.3; 0.3.0 has it too. There was no leak, and a provider without extended messages did not get the aggregate.

**Cause.** The aggregate [inherited each route's link tokens](bug-aggregate-discloses-tokens.md), 24 bytes for each neighbor, and its `9235` community, 12 more on iBGP.

**Fix.** `HOPPROOF-AGGREGATE` deletes both. Without that map, export deletes the tokens, and iBGP still carries the 12 bytes for each neighbor.

**Cost.** Two more route map entries for each change of an aggregate; not measured.

**Test:** `FrrRecoveryTest.announcesAnAsSetAggregateWithoutTheLinkTokensOfItsRoutes`.
