# Peer claims that did not open were final for their epochs, so `open_peerings` and a late key never reached a verifier that had seen the peering

Two models found the case of `open_peerings` independently, testing 72a28ff1: the route stayed `peering_unconfirmed`, while a request that bypassed
the cache was `valid`. [peer-claims.md](peer-claims.md) had listed the other case, a prover that lacks the log while its peer rotates its keys.

**Cause.** The cache tied claims to two epochs, like answers. But what a claim releases depends on a setting, and its pads on the peer's key. Neither commits an epoch.

**Fix.** `ClaimRenewal` asks both ends again once their claims are 20 s old, and watched routes with such a hop are retried every 3 to 6 s.
Every verifier whose routes lack tokens holds withheld claims, so for those the interval grows with members times cached links, from 20,000,000 on.
A change that the log records is therefore also followed directly: 10 s after an end's security sequence number has risen, its claims are renewed once.
An edit of `node.toml` needs a restart, which publishes a new message key. That also renews them once, at a random time within 14 s.

**Rejected.** A new epoch when `open_peerings` changes needs a stored field, and covers neither the key nor provers of an earlier release.

**Cost.** Two live questions in 20 s for each unconfirmed peering that a verifier uses. Their answer tokens make them free of budget. Not measured.
Past the size above, a restart costs a network as many questions about unconfirmed peerings as a new epoch does.

**Tests.** `StaleResultTest`: `openPeeringsReachesAWatchedRouteAndACachedLink`, `recordedChangeOfSettingsRenewsTheClaimsOfAnUnwatchedLinkOnce`, `restartOfAnEndRenewsTheClaimsOfALinkOnce`,
and, with a simulated prover for the late key, `peeringIsProvenOnceAnEndHasLearnedItsPeersNewKey`.
