# Reflectors, several nodes, and current routers

Version 0.2.0 was tested on two routers of BIRD 2 or FRR 8. Other topologies and versions forwarded wrongly.

| Fault | Choice |
|---|---|
| FRR 10.2 keeps a route that a `table-map` newly denies | The rejection has distance 255 |
| A reflector gave every route next-hop-self, which looped | Only copies of eBGP routes get it |
| A shared cluster id drops FRR's copies | `no bgp cluster-id`, a warning and an alert |
| One node's copy outranked another's rejection | Routers relay rejections, which carry a hash of the path |
| A restart waited for an unreachable node | No graceful restart there; a route refresh marks the end of the table |
| A rejection preceded the other router's route | It waits up to 2 s for a route that the node knows of |

The limit of 25,000 prefixes is a judgement, about 2% of a table. Past it all such prefixes keep their routes, so the order of arrival does not matter.

## Failures and wrong guesses

- `unset(bgp_next_hop)` alone is not next-hop-self: BIRD then sends the gateway. All 7 differential scenarios failed.
- FRR made a multipath of the copies from a peer and a route server, in 4 scenarios. The node now returns one kind.
- FRR 10.3 kept resolving a copy through a rejected leak of the link's subnet. Such routes are no longer installed.
- The first warning about cluster ids compared those of two routers. The node learns an id only from a reflected route, so it
  missed a pair with routes in one direction, or with one router that has no node. It now names any id that is not the router id.
  FRR adds its id to every iBGP route that it passes on and has no option to accept its own, so no configuration makes a shared id work.

## Faults of the routers that the tests once worked around

The tests now add only neighbors, import policy, short connect timers and, in FRR, a tie-break that does not depend on arrival.

| Symptom | Cause, from the router's source | Choice |
|---|---|---|
| FRR 8.4 once kept announcing a rejected leak | It skips changes while the coalesce timer runs, and later versions still skip the change to a route that is not announced | `coalesce-time 0` is shipped |
| FRR 10.3 left a link-local next hop unresolved after a reset | It validates that next hop only for a neighbor configured by interface | The manual and the tests use that form, with real resets |
| BIRD 3.1.8 left kernel changes undone | It skips a route whose id the last scan saw, although ids are reused | `scan time 10` is shipped |
| After a graceful restart, FRR 8.4 and 10.3 kept withdrawn routes in the kernel | Zebra takes a route for stale only if it is from an earlier second than bgpd's exit | No setting avoids it, with or without hopproof. The test suspends bgpd for 2 s before it kills it |

`scan time 0` would be worse: a graceful restart or a new kernel filter starts a scan, whose ids would then stay marked. The tests had used 2 s.
With 1,000,000 static routes, one run each at a load average of 23 to 46 on 32 cores:

| Router | `scan time` | CPU, of one core | Longest wait for `show status` |
|---|---|---|---|
| BIRD 2.0.12 | 20 s | 7% | 1.4 s |
| BIRD 3.1.8 | 20 s | 10% | 2.3 s |
| BIRD 3.1.8 | 2 s | 68% | 2.4 s |

With four such routers on one kernel, BIRD 2 did not respond for 10 s. The node would have closed the session after the negotiated 3 s, which
brings the leaks back, so it now waits 30 s. The short hold time only serves the router.
