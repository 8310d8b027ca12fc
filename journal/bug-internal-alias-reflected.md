# FRR 8 reflects the next hop alias of an iBGP session, so its other clients lose the valid route of a prefix with a leak (open)

A model found it while testing 392c8abd on FRR 8.4.4. One run on 10.3 did not show it. In 0.3.0 the reflector lost the route too.

**Cause.** The copy has [the alias](bug-internal-alias-ignored.md) as its next hop, and a reflector leaves that unchanged. FRR cannot send the node the original next hop.

**Not fixed.** Next-hop-self on such copies was considered and not run: a reflector off the path would attract the traffic, and a router between it and the exit would send it back.
The manual tells operators to give the other routers a route to the alias.

**Test:** `frr_internal_alias_reflected.py`; with `--alias-route` it follows the manual and passes.
