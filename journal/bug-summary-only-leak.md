# In FRR a leak inside a `summary-only` aggregate was neither rejected nor listed

A model found it while testing 72a28ff1 on real routers. The leak stayed in the kernel.

**Cause.** FRR suppressed the route toward the node too. **Fix.** The node's peer group has its export maps as `unsuppress-map`.

**Cost.** Operators load `frr.conf` again. **Test:** `EnforcementTest.aLeakInsideASummaryOnlyAggregateIsRejected`.
