# BIRD 3.1.8 can keep a rejected leak in the kernel until its next scan, for up to 10 s (open)

A model found it while testing the shipped configuration. With the script below, 25 of 50 leaks stayed after BIRD had selected their alternatives. None stayed on BIRD 2.0.12, or without the preceding withdrawals.

**Cause.** `krt_rt_notify` skips a route whose id the last kernel scan saw, although ids are reused. It affects any route change, with or without hopproof, and the node cannot influence an id.
BIRD's commit 61be5cde6 removes that test, and is in 3.1.10; 3.4.1 has the same change. Neither version was run.

**Attempt.** With `scan time 1` no leak stayed for 2 s, in 4 rounds. It is not shipped: with 1,000,000 routes, even a scan every 2 s [takes 68% of a core](routers-topologies.md).

**Test:** `bird_reused_route_id.py`.
