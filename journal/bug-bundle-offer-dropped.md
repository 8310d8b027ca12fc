# After a `move`, `status` reported the bundle on none of its relays, although both held it

A model found it on running nodes.

**Cause.** A relay drops an offer without a reply while its directory lacks the new host's route. The host offered once for each connection, and a relay that has the bundle never asks.

**Fix.** A host repeats unconfirmed offers every 4 s, five times at most, since a full relay charges each refused offer to the network's quota.

**Cost.** Up to five more headers for each bundle that a relay is slow to store.

**Test.** `SealedLookupTest.offerIsRepeatedUntilItsRelayConfirmsIt`.
