# A cached live answer kept sealed answers from proving a peering while a peer's node was down

A model found it, testing 72a28ff1. Once a route without tokens had crossed the peering, a route with all tokens was `unreachable`.

**Cause.** An end with a cached `not_provider` was never looked up, and a sealed answer could not replace it. Only the live claims were left.

**Fix.** Before it asks for the claims, a route with both token halves looks up each end whose sealed answer was not opened in this epoch.
A peer key that opens its lock turns the cached answer into `peer`.

**Cost.** Up to two more lookups for a hop whose peering is not confirmed; not measured.

**Test.** `StaleResultTest.sealedAnswersProveAPeeringThatLiveAnswersLeftUnconfirmed`.
