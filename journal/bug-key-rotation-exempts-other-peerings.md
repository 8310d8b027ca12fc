# The promise checker excused an unproven peering on any path through a network that was rotating its keys

A model found it by reviewing the checker's changes since 72a28ff1, which counted every such result as a miss.

**Cause.** `Rotation.allowsUnknown` asked only whether the path contains the network. A rotation replaces the keys of that network's own peerings, and of no others.

**Fix.** The path must cross one of the network's own peerings.

**Cost.** None in the product.

**Test.** `PrivacyHistoryTest.rejectsUnprovenPeeringOfOtherNetworksInKeyRotation`.
