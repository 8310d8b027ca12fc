# Behind a TCP forwarder, an IPv6 leak with an off-link next hop stays in use in FRR (open)

A model found it while testing the fixes of 0.4.0 on real processes. The node lists the leak as rejected.

**Cause.** With a loopback listener the rejection has the leak's next hop, as in 0.3.0. The node's dummy address would resolve only with a route to 192.0.0.8, and
[without that route](bug-rejection-behind-tunnel.md) every IPv6 leak stayed. Both were tried. Sending a rejection with each next hop is still to try.

**Test:** `frr_tunnel_leaker_next_hop.py`.
