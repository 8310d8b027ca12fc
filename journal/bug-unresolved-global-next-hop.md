# In FRR a leak stayed, or a valid route is lost, if only the link-local next hop resolves (partly open)

A model found it while testing 72a28ff1 on real routers. The neighbor sends a link-local next hop with a global one that is off the link or IPv4-mapped. FRR forwards on the former, and sends the node only the latter.

**Fixed:** the rejection took the leaker's global address, which FRR found inaccessible. An IPv6 rejection now has the node's address, unless that is a loopback address. It costs nothing. Test: `AlternativesTest.anIpv6RejectionHasTheNodesAddressAndNotTheLeakersNextHop`.

**Fixed:** FRR selected the copy of an eBGP route with an IPv4-mapped next hop and could not install it, and FRR 10.3 kept the leak in the kernel. Such a route now needs an alias, and the node warns if it has none.
Test: `AlternativesTest.anEbgpRouteWithAnIpv4MappedNextHopIsAnAlternativeOnlyWithAnAlias`.

**Open:** without an alias, the copy of a valid route with an off-link global next hop does not resolve, so its prefix has no route while it has a leak. No copy can work: FRR takes the interface of a link-local next hop from the session that delivered it,
which for a copy is the node's. With an alias the valid route stayed, on FRR 8.4.4 and 10.3.

`frr.conf` now marks a next hop outside `HOPPROOF-LINKS-IPV6` with `7909:9`, and the node advises an alias when it returns such a copy. It still enforces, because a multihop neighbor's address has the mark too, and resolves.
Tests: `AlternativesTest.warnsOfACopyWhoseNextHopIsOffTheLinks`; `frr_unresolved_global_next_hop.py --require-route` shows the open part. `DifferentialTest` (`OFF_LINK_NEXT_HOP`) covers the rejection and the alias.
