# A failed change of customers that is repeated at a standby commits no epoch, so a partitioned host keeps the other list (open)

A model found it while testing the fixes of 0.4.0 on real processes. The host stayed `ready`, and returned a false `route_leak` 35 s later.

**Cause, by reading.** `NetworkState.preparePolicy` takes the request for a repetition, which needs no other host. Only the committer knows that the change is unconfirmed. No fix has been tried.

**Test:** `repeated_change_skips_epoch.py`.
