# FRR 8 reflects the next hop alias of an iBGP session, so its other clients lose the valid route of a prefix with a leak (open)

A model found it while testing 392c8abd on FRR 8.4.4. FRR 10.3 reflects the alias too, but there the script passes, because its client resolves the address. In 0.3.0 the reflector lost the route too.

**Cause.** The copy has [the alias](bug-internal-alias-ignored.md) as its next hop, and a reflector leaves that unchanged. FRR cannot send the node the original next hop.

**Attempt,** on FRR 8.4.4: next-hop-self on the copies of iBGP routes. With the reflector on the path, every router kept the route. With a client between the reflector and the exit, the two forwarded to each other,
where without the leak they reach the exit. A loop is worse, and would also hit networks that follow the manual, so it is not shipped.
The node cannot tell whether the other clients resolve the alias, so it cannot leave only those prefixes alone.
The manual tells operators to give the other routers a route to the alias.

**Test:** `frr_internal_alias_reflected.py`; with `--alias-route` it follows the manual and passes.
