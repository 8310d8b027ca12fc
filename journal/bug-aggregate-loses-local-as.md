# A rejection made FRR announce an aggregate whose own map set `local-AS` (partly open)

A model found it while testing 504011a1 on FRR 8.4.4 and 10.3. The map called `HOPPROOF-AGGREGATE` last, as the manual said. Both providers got the aggregate while a leak inside it lasted.

**Cause.** That map deletes the `local-AS` that the aggregate inherits from a rejection, and so deleted the operator's too.

**Fix.** The manual and `frr.conf` now say to set `local-AS` after the call. In that order no provider got the aggregate, on both versions. No release had the earlier advice.

**Open:** a `local-AS` that is set before the call, or inherited from another route, is still deleted (`frr_local_as_aggregate_announced.py --leak`).
Communities are a set, so the map's input is the same with and without the operator's `local-AS`, and no map can tell them apart. Rejections without that community [were announced](bug-rejection-announced.md).
Without the map, [a rejection withdrew every `as-set` aggregate](bug-as-set-aggregate.md), which is worse.

**Cost.** None at run time.

**Test:** `FrrRecoveryTest.keepsALocalAsCommunityThatIsSetAfterTheCallDuringARejection` runs the documented order. The maps did not change for it, so it passed before too.
