# One second of delay kept a prover's questions on a slower route for 30 s

A model found it, testing ea7bc423; no release has it. Of two routes of 140 and 200 ms, the faster got 130 ms more for a second. In 5 of 6 trials the questions then stayed on the slower one.

**Cause.** [A comparison of the routes](bug-slow-link-hides-fast-route.md) fixed its winner for 30 s, and only a reply that was 85 ms late started another.

**Fix.** While questions use such a detour, the routes are compared again each second. One that leads by 30 ms ends the detour, and the round trips decide again. A check never starts or prolongs a detour, so a lost probe cannot.

**Result.** In 3 of 3 trials the questions were back on the faster route. Two slow links to a distant prover cost 12, 12 and 18 timeouts, as before this change.

**Left.** The detour around a silent route is not checked: an empty reply does not show that the route carries questions.

**Cost.** Up to four empty messages a second from an event loop to a prover with such a detour, for at most 30 s. Speed: not measured.

**Test.** `SlowRelayTest.comparedDetourEndsOnceAnotherRouteIsFaster`.
