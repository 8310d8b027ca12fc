# One UPDATE of about 65,500 bytes crashed FRR's bgpd

A model found it while testing 0.5.0. With `filtering/frr.conf`, a valid route that a neighbor had padded made `bgpd` abort, on 8.4.4 and 10.3.

**Cause.** FRR encodes each route for BMP again, into a buffer of 65,535 bytes, and asserts that it fits. Our communities made it longer, and so does FRR's own ASN.
FRR's commit 08ebbd8dbb removes the assertion; its first release is 10.7.0, which was not run here.

**Fix.** `filtering/frr.conf` has no BMP. It sends the node all routes over iBGP with ADD-PATH, as BIRD does. FRR skips a route that does not fit such a message.
The guards for that session come from `routers/frr.conf`: NO_ADVERTISE, LLGR_STALE, suppressed routes, graceful restart, and the node's subnet. `frr-bmp.conf` is now for FRR 10.7 and later only.

**Not possible,** by FRR's source: it offers extended messages in every OPEN with capabilities, no route map matches a length, and 8.4.4 cannot delete an unknown attribute.
`bmp mirror` copies messages unchanged, but sends no table to a node that connects later, and shows no tag.

**Cost.** FRR with a filter needs a `[[bgp]]` table, and a node that is not at one of its own addresses. It now shares three limits of rejections: `bgp suppress-fib-pending`, `bgp dampening` and `update-delay`.
The node does not see a [padded leak](bug-oversized-route.md), which is denied only if another route gives its fact. The time to remove a leak was not measured again.

**For FRR's maintainers.** Start `bgpd -M bmp` with `bmp monitor ipv4 unicast post-policy` and a connected station. From an eBGP neighbor with extended messages, send a route in an UPDATE of 65,535 bytes,
padded with the optional transitive attribute 200. `bmp_update` fails in `stream_put_prefix_addpath`.

**Test:** `UnusualRoutesTest.frrStillRemovesLeaksAfterTheLongestUpdate`.
