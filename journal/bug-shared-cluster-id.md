# FRR routers with one cluster id lose the valid route of a prefix with a leak (open)

A model found it while testing reflectors. FRR adds its cluster id to a copy, and the other router drops it; [routers-topologies.md](routers-topologies.md) says why no configuration avoids that.
`frr.conf` removes the cluster id. With the id set again, FRR 8.4.4 and 10.3 lost the route, and `status` named the cluster id.

The node keeps enforcing on such a router. It learns an id only from a reflected route, and cannot tell whether two routers with one id depend on each other's routes. Where they do not, ending enforcement would only admit every leak.

**Test:** `frr_shared_cluster_id.py`.
