# BIRD blackholed a prefix with a leak after another border router failed

A model found it while testing 72a28ff1 on real routers. The kernel route stayed `unreachable` for 211 s, although a valid route with a higher MED worked.

**Cause.** `Alternatives` let a route with an unresolvable next hop exclude others by MED or by eBGP before iBGP. RFC 4271, section 9.1.2.1, excludes such a route first.

**Fix.** Unresolvable routes rank last, and stale ones just before them. The other steps of section 9.1.2.2 were compared and agree.
The node does not know `always-compare-med` or AIGP, so with those an eBGP copy can exclude an iBGP route that the router would prefer.

**Cost.** Two scans of the communities for each copy; not measured. **Test:** `AlternativesTest`.
