# In FRR a leak stayed, or a valid route is lost, if only the link-local next hop resolves (partly open)

A model found it while testing 72a28ff1 on real routers. The neighbor sends a link-local next hop with a global one that is off the link or IPv4-mapped. FRR forwards on the former, and sends the node only the latter.

**Fixed:** the rejection took the leaker's global address, which FRR found inaccessible. An IPv6 rejection now always has the node's address. It costs nothing. Test: `AlternativesTest.anIpv6RejectionHasTheNodesAddressAndNotTheLeakersNextHop`.

**Open:** the copy of a valid route with such a next hop does not resolve, so its prefix has no route while it has a leak. With an IPv4-mapped address, FRR 10.3 selects the copy, cannot install it, and keeps the leak in the kernel.
The node cannot tell which global addresses resolve. A next hop alias for that neighbor should avoid both; this was not run. Test: `frr_unresolved_global_next_hop.py`.
