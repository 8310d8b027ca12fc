# The Java client reported a replaced route's `valid` for the leak that replaced it

Found by a model, testing 0.5.0: after a pause of the node, up to 133,604 of 300,000 leaks stayed `valid`.

**Cause.** `StreamClient` passed on each late result as a change, even if it had since answered a later announcement itself. Past 64 MiB unsent, it also withdrew the route of a refused replacement, so no right verdict followed.

**Fix.** `OutdatedRoutes` drops a route's frames from the client's own answer until the node's result for that announcement. An earlier request that is still pending is refused as replaced.
Past 64 MiB every announcement is now deferred, so an overload withdraws nothing while the deferred routes fit their memory.

**Rejected.** A malformed `ANNOUNCE` as a barrier would let the client forget a refused route, but an overloaded node would later report it as `malformed_path`.

**Cost.** 8 bytes for each pending request, and 96 for a deferred replacement. A route that was refused or deferred and is never announced again keeps about 32 bytes until its session ends.

**Test.** `ListenerOrderTest.everyRouteEndsOnTheVerdictOfItsLatestAnnouncement`.
