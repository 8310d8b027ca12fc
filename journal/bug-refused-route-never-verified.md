# A router's route that was refused at the limit of watched routes was never verified again (partly open)

A model found it while testing the fixes of 0.4.0 on real routers. Since strict mode no longer admits such a route, 2,000 of 2,000 stayed out, also after a route refresh. In the default mode such a leak stays in use.

**Cause.** The verifier's refusal is final, and `RouteStore` ignored a repetition of the same route.

**Fixed:** a repetition of a route without a verdict is verified again, so a route refresh recovers. It costs nothing otherwise. Test: `StrictModeTest.aRefusedRouteIsVerifiedAgainWhenTheRouterRepeatsIt`.

**Open:** the node does not ask for that refresh itself. Test: `StrictModeTest.aRouteThatWasRefusedAtTheLimitIsRequestedAgain`.
