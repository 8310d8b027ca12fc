# A leak that started while the index of leaks was full was never listed or notified, even when the index had emptied.

Found by a model, testing 1ca710b6: 100 routes that leaked during a leak of 450,000 had no incident after that one ended.

**Cause.** The index kept only their ids, and nothing reported them again.

**Fix.** Once half of the memory is free (any of it, since bug-recommit-unlists-leaks.md), the tracker asks the verifier to report up to 16,384 of them every 3 s. The verifier keeps no results, so it evaluates their paths
again through its retry queue. Routers get no second result.

**Cost.** Those evaluations, mostly from the cache. Not measured.

**Tests.** `LeakTrackerTest.listsALeakThatStartedAtTheMemoryLimitOnceMemoryIsFree`, `ProvenLeakTest.reportsALeakAgainOnRequestWithoutAPushToTheRouter`.
