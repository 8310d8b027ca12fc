# A relay did not fetch the previous tokens' answers that it had once refused, though it had spare memory again

A model found it, testing 87acd770. A relay had memory for three of a network's bundles, and the network changed its policy twice within seconds during a rotation's overlap.
With its host killed 80 s later, routes with the previous tokens were `unknown (unreachable)`. The current tokens worked. No release has expiring bundles.

**Cause.** Superseded bundles keep their memory for 60 s, a host repeats an offer for only 20 s, and a relay queried only for main bundles.
The same followed an eviction, a refusal for the rate, and a fetch that found no source.

**Fix.** A relay keeps the header of such a bundle, and queries for it on the main bundles' schedule while it would fit. A relay's reply to a query includes the network's current expiring bundle.

**Cost.** One header for each such network, checked ten times a second. If the bundle expires first, one query a minute until the network's next epoch. Not measured. Release 0.3.0 ignores the further offer.

**Tests.** `BundleReplicatorTest`: `refusedExpiringBundleIsFetchedOnceMemoryIsFree`, `evictedExpiringBundleIsFetchedOnceMemoryIsFree` and `relayWithoutSpareMemorySendsNoQueryForAnExpiringBundle`.
