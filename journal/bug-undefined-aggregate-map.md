# The upgrade steps could crash FRR 10.3 by naming `HOPPROOF-AGGREGATE` before it was defined

A model found it while testing 504011a1. `bgpd` ended with SIGSEGV in `aspath_free`; FRR 8.4.4 only withdrew the aggregate.

**Cause.** A bug of FRR with an `as-set` aggregate whose route map is undefined. The steps said to delete the old maps and add this one to each aggregate, but not to load it in between.

**Fix.** The steps, the manual and `frr.conf` say to define the map first, and [to delete no map](bug-upgrade-step-crashes-frr.md). FRR's bug remains.

**Cost.** None.

**Test:** `frr_undefined_aggregate_map_crash.py` shows the crash, and with `--control` the safe order.
