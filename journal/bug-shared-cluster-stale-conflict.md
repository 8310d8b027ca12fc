# A leak stayed in use for an FRR router with the same cluster id that was no longer an iBGP neighbor

A model found it while testing 392c8abd. It was in no release.

**Cause.** The node remembered for its whole session that one router had received routes from the other. It does not see their iBGP session.

**Fix, cost and test:** those of [the oscillation](bug-shared-cluster-oscillation.md), which had the same mechanism.
