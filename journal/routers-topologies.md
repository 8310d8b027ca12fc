# Reflectors, several nodes, and current routers

Version 0.2.0 was tested on two routers of BIRD 2 or FRR 8. Other topologies and versions forwarded wrongly.

| Fault | Choice |
|---|---|
| FRR 10.2 keeps a route that a `table-map` newly denies | The rejection has distance 255 |
| A reflector gave every route next-hop-self, which looped | Only copies of eBGP routes get it |
| A shared cluster id drops FRR's copies | `no bgp cluster-id`, and a warning |
| One node's copy outranked another's rejection | Routers relay rejections, which carry a hash of the path |
| A restart waited for an unreachable node | No graceful restart there; a route refresh marks the end of the table |
| A rejection preceded the other router's route | It waits up to 2 s for a route that the node knows of |

The limit of 25,000 prefixes is a judgement, about 2% of a table. Past it all such prefixes keep their routes, so the order of arrival does not matter.

## Failures and wrong guesses

- `unset(bgp_next_hop)` alone is not next-hop-self: BIRD then sends the gateway. All 7 differential scenarios failed.
- FRR made a multipath of the copies from a peer and a route server, in 4 scenarios. The node now returns one kind.
- FRR 10.3 kept resolving a copy through a rejected leak of the link's subnet. Such routes are no longer installed.
- FRR 10.3 leaves a link-local next hop unresolved after a reset, also without hopproof. The tests withdraw those routes instead.
- BIRD 3.1.8 left kernel changes undone for over 15 s, also for prefixes without a leak. The tests scan every 2 s.
- FRR 8.4 once missed a withdrawal just after its start. The tests turn off the suspected coalesce timer.
