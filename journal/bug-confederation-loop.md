# In an FRR confederation, two routers forwarded a prefix with a leak to each other

A model found it while testing a49c5a72 on FRR 8.4.4 and 10.3: 49 of 100 destinations looped. It was in no release. Both routers had the valid route from another member, and the leak.

**Cause.** Since [another member's route ranks as internal](bug-confederation-alternative.md), the node also returned the equal route from the other router. FRR prefers a confederation session to iBGP, whatever the IGP metric,
but both copies come from one iBGP peer, so it installed them as a multipath route.

**Fix.** For FRR, another member's route excludes the iBGP routes that do not outrank it. BIRD ranks both alike and then compares IGP metrics, so it still gets both.

**Cost.** The node recognizes FRR by the hostname in its OPEN, so BIRD with `advertise hostname` also prefers the other member's route.

**Test:** `AlternativesTest.onlyFrrPrefersAnotherMembersRouteToAnEqualIbgpRoute`.
