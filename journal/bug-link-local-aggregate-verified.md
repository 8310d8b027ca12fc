# An aggregate without `HOPPROOF-AGGREGATE` is rejected if its only route is a leak with the next hop `::` (open)

A model found it while testing 504011a1 on FRR 8.4.4 and 10.3. The leak was exempt, and the other router rejected the aggregate as the customer's leak.

**Cause.** The aggregate [inherits `7909:10`](bug-aggregate-covers-link-local-route.md) and has no AS_SET, so it equals a route that a neighbor can forge.

**Attempt,** on FRR 8: the originating router's node verified no such route. A neighbor's forged aggregate with a leaked path then passed, and the other router still rejected the real one. This was undone.

**Test:** `frr_link_local_aggregate_verified.py` shows the bug.
