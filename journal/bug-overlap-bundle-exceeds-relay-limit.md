# A rotation with an overlap could take a network's whole bundle off the relays

A model found it, testing cbf0f19c. It was never released.

- **Symptom.** A network's bundle fitted `bundle_memory_mib`, and its double did not. After `tokens rotate`, with the host down, routes with the current tokens were `unknown`, also after the overlap.
- **Cause.** Since 7557c2ac the previous tokens' answers doubled the root's only bundle. A relay refuses what does not fit, and one that did fit took other networks' memory until the next epoch.
- **Fix.** The main bundle is that of 0.3.0 again. The previous tokens' answers form an expiring bundle, which has its own rate limit, takes only spare memory, is evicted for any main bundle, and is freed at its expiry.
  Its header sets the highest bit of the epoch, so a relay of 0.3.0 ignores it as outdated, before it charges any quota. A relay asks each newly connected relay for all such bundles.
- **Rejected options.** Falling back to the plain bundle after a refusal would still let a doubled one crowd out another network at a relay of 0.3.0. The padding has no room for the answers of more than about 16 neighbors.
- **Cost.** A flag in the header and a query for ASN 0, both of which 0.3.0 ignores. Expiring bundles are not saved, so they are lost if all relays restart while all of the network's hosts are down;
  the previous tokens then need live answers. A host builds two bundles for each epoch in an overlap. Speed was not measured.
- **Test.** `SealingTest.overlapNeitherEnlargesNorRepeatsTheMainBundle`, `BundleReplicatorTest.expiringBundleIsEvictedForTheMainBundleOfAnyNetwork` and the three tests after it.
