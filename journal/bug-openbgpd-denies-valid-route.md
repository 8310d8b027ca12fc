# OpenBGPD's filter denied a valid route (partly open)

A model found it while testing 0.5.0. A neighbor had a transit session and a peering, and leaked a path on the peering that is valid on the other. The prefix lost both routes.

**Cause.** A rule matched the prefix, the first AS and the presence of two ASNs, on any session.

**Fix.** It also matches the leak's role.

**Open.** Two sessions with one neighbor and one role, where the valid path has both ASNs of the leak's fact in another order or apart. OpenBGPD cannot match their order.
A rule could match the leak's next hop, but the index of leaks does not keep it.

**Test:** `UnusualRoutesTest.aPathThatIsValidFromAProviderStaysWhileARouteServerLeaksIt`.
