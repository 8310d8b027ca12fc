# A relay without the log dropped a current bundle after 60 s

A model found it in 0.5.0. Routes turned `unknown` while `status` said that the relays held the bundle, and a network's third epoch failed.

**Cause.** To a stale mirror every new bundle is ahead of its root, and those expired and filled their two slots.

**Fix.** `BundleStore` expires nothing while its mirror is stale. A host's offer displaces the oldest ([lost races](bug-lost-races-block-epochs.md)), so the memory stays bounded.

**Test.** `BundleReplicatorTest.relayWithoutTheLogKeepsANetworksNewestBundle`.
