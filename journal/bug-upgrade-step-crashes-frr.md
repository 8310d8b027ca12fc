# The upgrade step that deleted FRR's `HOPPROOF` lists and maps crashed FRR 10.3

A model found it while testing 22ceec38, before 0.4.0 was released. `bgpd` crashed when a router with 0.3.0's configuration followed the step, even without an aggregate.

**Cause.** The changelog said to delete the old lists and maps, and then to load the new ones. No test had performed that step. The crash is FRR's own, and remains for anybody who deletes them.

**Fix.** Load the new `frr.conf` over the old one, and delete nothing. That needed sequence numbers on two lists: `HOPPROOF-ROUTER-LOCAL` would keep its old entry, and FRR 10.3 repeated the entry of `HOPPROOF-UNSPECIFIED`.
On FRR 8.4.4 and 10.3 the running configuration then has the same lines as after a fresh load. `frr-bmp.conf` and the format of exported tokens are those of 0.3.0.
A later change to `frr.conf` must likewise replace entries by their sequence number, and remove none.

**Cost.** FRR 10.3 resets the node's session during the load, and used the leaks for 2 s.

**Test:** `FrrUpgradeTest`.
