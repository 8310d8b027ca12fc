# A restart forgot a subnet's router that had no session

Found by a model: after the restart, the router's alert ended and its provider could be removed without `--force`.

**Cause.** A listener knew the routers of its subnets only in memory.

**Fix.** `SubnetRouterFile` saves them in `routers.txt` of the data directory, within a second of a change and at the stop, on a thread of its own. A reload still forgets those without a session.
A host that has lost its data directory knows them only when they connect.

**Cost.** A new file, on hosts with such routers. A retired router of a subnet now alerts until a reload, also across restarts.

**Test.** `SubnetRouterFileTest`.
