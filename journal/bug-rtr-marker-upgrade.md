# With the `bird-rtr.conf` of 0.5.0, a stale host overrode the fresh one

A model found it while testing the fixes for 0.6.0; no release has it. One of two hosts was cut off from the log while it held a leak. The operator set `report-only` at the other, and BIRD 3 still denied the route.

**Cause.** To [follow the RTR draft](bug-rtr-draft.md), the marker of a fresh log listed AS65535 instead of AS 0. The old file found neither host fresh, and used the facts of both. The new file did the same to hosts of 0.5.0.

**Fix.** The marker is that of 0.5.0 again. No record serves both: the old file needs AS 0 for its check, and AS4294967295 for the pipe to the providers' tables, in the one record that a network can have. The draft allows AS 0 only alone.

**Cost.** That violation of the draft is [open](open-bugs.md) again. BIRD, the only supported client, accepts it; a wrong answer during each upgrade is worse.

**Test:** `RtrListenerTest` fixes the marker's bytes, and `FilterMeaningTest` gives BIRD the same record.
