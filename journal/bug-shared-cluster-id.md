# FRR routers with one cluster id cannot both use the valid route of a prefix with a leak (open)

A model found it while testing reflectors. The second router had no route. `frr.conf` removes the cluster id, so it takes setting one again.

**Cause.** FRR adds its cluster id to every route that it passes between iBGP sessions, and so to a copy. `bgp_cluster_filter` drops such a route at the other router, with no option.
Only a copy can outrank a rejection, so no configuration delivers the valid route. The node cannot hand it to the second router either, since it knows neither that session's policy nor its next hop.

**Changed:** the node no longer loses the route. It learns the id from the rejection that FRR sends back, and leaves a prefix alone while all of this holds (`ClusterState`):

- One router has all of the prefix's valid eBGP routes, and also a leak from its own neighbors.
- Another router has the same cluster id, has received routes from the first, and has no valid route from elsewhere.

Routers that have the first one's leak keep it too, or they would have no route. The listing says `would_reject`. Ending enforcement for the whole router was rejected: it admits every leak at reflectors that never depend on each other, and in BIRD.

**Open:** that prefix uses its leak, if the leak is preferred. The route is still lost at a router without a session to this node, or if a third router has a valid route and prefers the first one's.

**Cost.** While such a pair exists, each route change looks up its prefix at every router of the listener. Not measured.

**Tests:** `SharedClusterTest`. `frr_shared_cluster_id.py` now also fails on the leak's use.
