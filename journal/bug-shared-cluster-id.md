# FRR routers with one cluster id cannot both use the valid route of a prefix with a leak (open)

A model found it while testing reflectors. The second router had no route. `frr.conf` removes the cluster id, so it takes setting one again.

**Cause.** FRR adds its cluster id to every route that it passes between iBGP sessions, and so to a copy. `bgp_cluster_filter` drops such a route at the other router, with no option.
Only a copy can outrank a rejection, so no configuration delivers the valid route. The node cannot hand it to the second router either, since it knows neither that session's policy nor its next hop.

**Tried and undone:** keeping a prefix's leak while its rejection would cost the other router its route. [Prefixes then flapped without end](bug-shared-cluster-oscillation.md), and [leaks stayed in use for nothing](bug-shared-cluster-stale-conflict.md).
Ending enforcement for the whole router was rejected: it admits every leak at reflectors that never depend on each other, and in BIRD.

So the node cannot safely leave the routes alone, and keeps enforcing. `status` names the cluster id once the router has reflected a route.

**Test:** `frr_shared_cluster_id.py`.
