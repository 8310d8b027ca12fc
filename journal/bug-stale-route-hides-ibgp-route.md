# In BIRD a prefix with a leak stayed on a failed neighbor with long-lived graceful restart

A model found it while testing 1ca710b6 on real routers. The failed next hop was still in use after 40 s.

**Cause.** The stale eBGP route excluded an equal iBGP route. **Fix.** That of [the unresolvable alternative](bug-unresolvable-alternative.md), which ranks stale routes last.

**Cost.** None beyond that. **Test:** `AlternativesTest.aStaleRouteIsReturnedOnlyIfNoOtherIsUsable`.
