# With FRR's `bgp dampening`, a prefix with a leak uses a suppressed route, even after its withdrawal (open)

A model found it while testing 1ca710b6.

**Cause.** `addpath-tx-all-paths` sends suppressed paths unmarked, and FRR sends no withdrawal for one. In FRR 8.4.4 and 10.3, `subgroup_announce_check` does not test `BGP_PATH_DAMPED`, and `bgp_rib_withdraw` returns before it processes a suppressed path. No route map can match the suppression, so the node cannot detect it.

**Attempt,** on FRR 8.4.4 and 10.3: `addpath-tx-bestpath-per-AS` omits suppressed paths. But a copy then displaces its original toward the node, which withdraws the copy, and the prefix oscillates: the node's session carried 450 to 470 messages in 13 s.
Shipping `no bgp dampening` would change the routes of prefixes without a leak, so the manual and `frr.conf` leave that step to the operator.

**Test:** `frr_dampened_alternative.py`.
