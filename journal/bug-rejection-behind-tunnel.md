# FRR behind a TCP forwarder keeps leaks that the node lists as rejected (open for IPv4)

A model found it while testing the fixes of 0.4.0 on real routers. The session reaches a loopback listener, so the rejection's next hop is 192.0.0.8, which FRR cannot resolve.

**Fixed:** for IPv6 this came from [an earlier fix](bug-unresolved-global-next-hop.md). With a loopback listener an IPv6 rejection has the leak's next hop again, as in 0.3.0. Test: `AlternativesTest.anIpv6RejectionKeepsTheReceivedNextHopIfTheNodeListensOnLoopback`.

**Open:** IPv4, as in 0.3.0. The leak's next hop was not tried there, because it would let a leaker choose it in BIRD's default set-up too. A route to 192.0.0.8 avoids the bug, in two runs. Test: `frr_node_behind_tcp_tunnel.py --ipv4`.
