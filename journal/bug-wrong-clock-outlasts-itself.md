# A wrong wall clock had effects that outlasted it

Models found four cases in 0.5.0.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A clock that was ahead is corrected | Routers rejected a route whose exemption was listed | The rules were rebuilt only at their next expiry | They are also rebuilt when the clock is before their own time |
| The same | A fresh ASPA file stayed dropped | Likewise | Likewise |
| A host's clock is ahead while it adds an exemption | It deleted others that had not expired, for all hosts | Each addition deleted what had expired by the writer's clock | Expired ones stay until there are 500, or the limit is reached |
| One host's clock is 30 days off | Periodic epochs without end | Each host replaced the other's refresh time at once | A time that is too far away is replaced after 7 days on the monotonic clock |

**Invariant.** What has expired follows from the present time, and a wrong clock deletes no shared state.

**Left.** A clock that is ahead still deletes exemptions if that makes 500 look expired. After a clock that was ahead, hosts that never run for 7 days commit no periodic epoch until the next change.

**Tests.** `HostClocksTest`, `EnforcementTest.anExemptionReachesTheRoutersWholeAndEndsAtItsExpiry`, `AspaSourceTest.dropsExpiredRecordsAndThenTheStaleDocument`.
