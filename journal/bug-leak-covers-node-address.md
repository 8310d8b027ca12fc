# A leak of the node's own subnet cuts the router off from its node, and so ends enforcement (open for BIRD)

A model found it by following a lead of the tests of 72a28ff1, on FRR 8.4.4 and BIRD 2.0.12.

**Cause.** The leak is in use until its rejection arrives. It is more specific than the route to the node, so the session's packets go to the leaker, the hold timer expires, and the router fails open.

**Fixed for FRR:** `HOPPROOF-LINKS` in `frr.conf` includes the node's subnet, so no BGP route inside it is installed. Test: `FrrRecoveryTest.installsNoRouteInsideTheNodesSubnet`.

**Open for BIRD with a node or standby on another machine.** A host route to the node avoids it, and the manual requires one. The shipped files cannot add it, since they know no gateway. Nor can a filter compare a route with the one that it would override,
and refusing every BGP route that contains the node's address would remove the default route. Test: `leak_covers_node_address.py`.
