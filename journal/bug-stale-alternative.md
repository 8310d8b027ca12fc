# In FRR a rejection beat a valid route with LLGR_STALE

A model found it while testing 72a28ff1 on real routers. The prefix had no route in the kernel.

**Cause.** FRR compares LLGR_STALE before the weight. It also sends such a route only on a session with long-lived graceful restart, which the node's session no longer has.

**Fix.** `frr.conf` replaces the community by `7909:6` toward the node, and restores it when a copy is announced. The node returns a stale route only if no other is usable.

**Cost.** Operators load `frr.conf` again. **Tests:** `AlternativesTest`, `EnforcementTest.aStaleRouteIsAnAlternativeOfLastResortAndAStaleLeakIsRejected`.
