# Past the limit of watched routes, a BMP session was closed again and again

A model found it while testing 392c8abd with a heap of 160 MiB and 230,000 long paths. Each closure dropped all of the router's routes. It was in no release.

**Cause.** The paths [kept for a retry](bug-refused-route-never-verified.md) counted against the sessions' memory, whose limit closes a session.

**Fix.** They have a bound of their own, 1/32 of the heap, which closes nothing.

**Cost.** A route past that bound is not retried, as none was in 0.3.0. The node warns of it.

**Test:** `BmpSessionTest.refusedRoutesCloseNoSessionAndReleaseTheirMemory`.
