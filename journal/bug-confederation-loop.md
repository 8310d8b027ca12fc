# In a confederation, two routers forwarded a prefix with a leak to each other

A model found it while testing a49c5a72 on FRR 8.4.4 and 10.3: 49 of 100 destinations looped. It was in no release. Both routers had the valid route from another member, and the leak.
A model then found it on BIRD 2.0.12 with `merge paths` and equal IGP costs: 30 of 30 prefixes with a leak looped, and none of 30 without.

**Cause.** Since [another member's route ranks as internal](bug-confederation-alternative.md), the node also returned the equal route from the other router, and each router installed both copies as a multipath route.
FRR combines no such originals: it prefers a confederation session to iBGP, whatever the IGP metric. BIRD does, but a router that selects the iBGP original by its router id withdraws its own route, which ends the loop.
Among the copies each selected the other member's. Where the other member has the lowest router id, BIRD does that with the originals too, and loops without a leak.

**Fix.** Another member's route excludes the iBGP routes that do not outrank it.

**Tried and undone:** doing so only for FRR, recognized by the hostname in its OPEN. The node knows neither BIRD's IGP costs nor whether it merges paths.

**Cost.** For a prefix with a leak, BIRD uses the other member's route even if an equal iBGP route has a lower IGP cost.

**Tests:** `AlternativesTest.anotherMembersRouteExcludesAnEqualIbgpRoute`; `DifferentialTest` (`CONFEDERATION`).
