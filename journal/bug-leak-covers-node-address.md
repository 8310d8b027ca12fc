# A leak of the node's own subnet cut the router off from its node, and so ended enforcement

A model found it by following a lead of the tests of 72a28ff1, on FRR 8.4.4 and BIRD 2.0.12.

**Cause.** The leak is in use until its rejection arrives. It is more specific than the route to the node, so the session's packets go to the leaker, the hold timer expires, and the router fails open.

**Fix.** No BGP route inside the nodes' subnets is installed: `HOPPROOF-LINKS` in `frr.conf` and `export_kernel_route` in `bird.conf` list them.

The operator has to fill both lists. A filter cannot compare a route with the one that it would override, and refusing every BGP route that contains the node's address would remove the default route.
A recursive host route to the node was considered and not run: it would follow a default route of BIRD's where only the kernel has the right one.

**Cost.** Two prefix tests for each route that BIRD exports to the kernel; not measured.

**Tests:** `EnforcementTest.installsNoRouteInsideTheNodesSubnet`, `DifferentialTest` (`NODE_SUBNET_LEAK`).
