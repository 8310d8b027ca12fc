# In a confederation, another member's route was returned as the router's own eBGP route

A model found it while testing 1ca710b6 on real routers. Its copy got the other router's alias and was unreachable, or it beat an equal eBGP route.

**Cause.** Only ORIGINATOR_ID marked a route as internal. **Fix.** A route with a confederation segment ranks as internal and keeps its next hop. It is still announced like an eBGP route.

**Cost.** None. **Test:** `AlternativesTest.aRouteFromAnotherConfederationMemberRanksAsInternalAndKeepsItsNextHop`.
