# A relay does not fetch the previous tokens' answers that it once refused, though it has spare memory again

Open. A model found it, testing 87acd770. A relay had memory for three of a network's bundles, and the network changed its policy twice within seconds during a rotation's overlap.
With its host killed 80 s later, routes with the previous tokens were `unknown (unreachable)`. The current tokens worked.

**Cause** (by reading). Superseded bundles keep their memory for 60 s, a host repeats an offer for only 20 s, and `BundleReplicator.findOrStartFetch` schedules no query for a refused expiring bundle.
That lasts until the next epoch or reconnection. The same follows an eviction.

**Attempts.** None yet.

**Test.** `BundleReplicatorTest.refusedExpiringBundleIsFetchedOnceMemoryIsFree`, an expected failure.
