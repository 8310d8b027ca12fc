# A burst of leaks, or a graceful restart, made FRR lose valid routes

A failed run of the graceful restart test showed it, and a model then reproduced it on 72a28ff1 without a restart: 12,994 of 72,000 prefixes had no route.

**Cause.** FRR drops the announcement of a route that is selected again while its withdrawal is queued. The node's session could also end a graceful restart early. [graceful-restart](graceful-restart.md) has the attempts.

**Fix.** `frr.conf` has `no bgp suppress-duplicates`, and no graceful restart toward the node. The reproduction then lost 0 of 86,400.

**Cost.** Neighbors get more updates, and operators load `frr.conf` again. **Test:** `FrrRecoveryTest`.
