# A rotation that was queued at a standby was dropped at the upgrade

A model found it in 0.5.0. After `rotate all` at a stopped standby of 0.4.0, the old credentials and tokens still worked. The warning was in `status`, which refused the new profile.

**Cause.** Only the importing host applied its queue.

**Fix.** `NetworkImport.enrollHost` applies the standby's queue in the write that enrolls it, as 0.4.0 would have at that host's start.

**Tests.** `ImportOrderTest`.
