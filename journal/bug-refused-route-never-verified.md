# A router's route that was refused at the limit of watched routes was never verified again (partly open)

A model found it while testing the fixes of 0.4.0 on real routers. Strict mode lacked 2,000 of 2,000 such routes, also after a route refresh. In the default mode such a leak stayed in use, and over BMP it was not listed.

**Cause.** The verifier's refusal is final, and the router has no reason to repeat the route.

**Fix.** The session keeps the path and communities of each refused route in `RefusedRoutes`, and announces one again every second. Once that is taken, the others follow, 512 every 20 ms on each verifier loop.
A BGP route is also verified again when the router repeats it. That alone was a first fix, but it needed a route refresh, which BMP lacks and which makes a BGP router send its whole table.

**Cost.** A refused route counts 72 bytes, plus 4 for each ASN and 12 for each large community, against [a bound of 1/32 of the heap](bug-refused-routes-close-session.md). Each announcement tests one more flag; not measured.

A BGP route past that bound takes one bit, and is retried from the session's stored attributes. Test: `StrictModeTest.refusedRoutesPastTheMemoryForRetriesAreVerifiedOnceThereIsRoom`.

**Open:** a BMP route past the bound is not retried, and the node warns. Its path cannot be had again without storing it or a reset. More memory [closed the session](bug-refused-routes-close-session.md).
A reset once there is room was not run: it frees that router's routes, so two routers past the limit would reset each other without end. Storing the paths on disk was not tried.
Test: `BmpSessionTest.watchesRefusedRoutesThatExceededTheMemoryForRetries`.

**Tests:** `StrictModeTest.aRouteThatWasRefusedAtTheLimitIsVerifiedOnceThereIsRoom`, `BmpSessionTest.watchesRoutesThatWereRefusedAtTheLimitAsRoomAppears`.
