# A deferred request at an excluded standby blocked the removal of its lost committer

A model found it on real processes at 0deecd21: after one queued `rotate credential`, `standby remove`, `rotate all` and `policy set` all failed. No release had the bug.

**Cause.** Requests apply in order, and the older one waited for a reply of the committer although a removal was queued behind it.

**Fix.** No request waits for the committer while a removal is queued.

**Cost.** None.

**Test.** `InSyncMembershipTest.removalOfALostCommitterAppliesBehindADeferredRequest`.
