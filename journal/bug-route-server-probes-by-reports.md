# A route server learned private peerings from reports

A model found it while testing 0.5.0. The server announced a forged leak with a member as its first AS, and itself as the origin. It got a forwarded report only if that member was a neighbor of its client. The member, which had announced nothing, was accused.

**Cause.** `Accuser` took the first AS for the sender on every session.

**Fix.** It accuses only if the route has the role of a direct session. A route without a role counts as unauthenticated too, since BMP reports a route server's routes from iBGP or a Loc-RIB without one.

**Failed attempt.** Accepting a route without a role if it names its session's peer. The watched table does not keep that peer, so no such route was ever accused.

**Cost.** Leaks over a route server, and those from a router or client that states no role, are still removed, but no longer reported to the leaker.

**Tests:** `LeakReportsTest.aFirstAsThatNoSessionAuthenticatesIsNotAccused`, `PrivateLinkTest`.
