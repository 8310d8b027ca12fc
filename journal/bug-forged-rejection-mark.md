# A neighbor's community `65535:7908` made FRR announce a `local-AS` aggregate

A model found it while testing 504011a1 on FRR 8.4.4 and 10.3. The aggregate's own map set `local-AS` and then called `HOPPROOF-AGGREGATE`. A customer's valid route inside it had that community.

**Cause.** The [second mark of a rejection](bug-aggregate-map-called-last.md) is a standard community, and import deleted only forged large ones. The aggregate inherited it, so the map deleted `local-AS`.

**Fix.** eBGP import deletes it in FRR, and in BIRD, whose routes reach FRR over iBGP.

**Cost.** One community list match for each imported route; not measured.

**Tests:** `FrrRecoveryTest.keepsTheLocalAsCommunityOfAnAggregateWithoutARejection`, `EnforcementTest.forgedCommunitiesAreDeletedAndLinkTokensAttached`.
