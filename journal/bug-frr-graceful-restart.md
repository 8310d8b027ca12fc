# FRR's graceful restart can keep a withdrawn leak in the kernel, or defer route selection for 360 s (open)

A model found both while testing the shipped configuration. Both also occur without hopproof; [graceful-restart.md](graceful-restart.md) has the causes. The Java tests avoid them with a pause of 2 s and a passive iBGP end, except `DifferentialTest.aLeakFromBgpdsLastSecondLeavesTheKernelAfterAGracefulRestart`, which is expected to fail.
The scripts below have neither, and fail on FRR 8.4.4 and 10.3, one run each.

| Fault | Attempt | Test |
|---|---|---|
| A leak that bgpd installed in its last second, and that is withdrawn during the restart, stays in the kernel. One that is announced again is rejected and removed | `rib-stale-time 5` changes nothing. The node no longer knows of the route, so it cannot reject it | `frr_restart_stale_leak.py` |
| A session that is reset before its End-of-RIB defers selection | With `select-defer-time 10` the route was installed within 30 s. It is not shipped, because it would also end the wait for any neighbor that needs longer to send its table | `frr_restart_deferred_selection.py` |
