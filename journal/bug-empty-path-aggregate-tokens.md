# An aggregate whose own map emptied its AS path disclosed the link tokens of its routes

A model found it while testing 504011a1 on FRR 8.4.4. The map had `set as-path exclude` and did not call `HOPPROOF-AGGREGATE`. A provider got the token of a peering.

**Cause.** Export [deleted inherited tokens](bug-aggregate-discloses-tokens.md) only from a path with an AS_SET.

**Fix.** eBGP and iBGP export also delete them from an empty path, which has no earlier link. From reading, an aggregate without the map still keeps them on its own router's eBGP sessions if its map both removes the AS_SET and prepends.

**Cost.** One more AS path match for each exported route; not measured.

**Test:** `FrrRecoveryTest.sendsAnAggregateWithAnEmptyPathOverIbgpWithoutLinkTokens`.
