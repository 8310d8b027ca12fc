# A customer passed BIRD's check of the first AS with AS4_PATH

A model found it while testing 0.5.0. Over a session without 4-byte ASNs, an AS4_PATH replaced the whole path. The router exported it as a customer's route and was accused, and the forwarded reports tested its peerings.

**Cause.** `enforce first as` passes the route, and our import functions did not compare the merged path with the neighbor.

**Fix.** `hopproof_set_neighbor` rejects a path that does not start with the neighbor, apart from the network's own prepends and a route server. It is in the included file, so an operator's own filters get it too. `bird-strict.conf` has the same check.
FRR and OpenBGPD check after the merge, which the test confirms. The files for Junos, SR OS and FRR's BMP lacked `enforce-first-as`, and now have it.

**Cost.** One comparison a route. The IXP Manager skin leaves the check to IXP Manager, whose looking glass shows such routes.

**Test:** `PrivateLinkTest`.
