# `policy suggest` made each peer behind a transparent route server a provider.

Found by a model, testing 72a28ff1, with BIRD and the shipped route server filter. After `policy set` of the suggestion, the peer's leaks were accepted.

**Cause.** The shipped filters do not state the route server's ASN. The router's status then counted the first AS as the session's peer, and the advisor took it
for a route server on the path. The advisor also moved a provider to the peers while only its peering session had routes.

**Fix.** A route server that is not stated counts as AS 0 in the router's status, so router configurations need no change. A listed provider is never removed; a comment names it.

**Cost.** A route server on the path is suggested as a provider only if the router states its ASN. The stream protocol's sessions never gave that.

**Tests.** `DecodedRoutesTest`, `HttpPolicyAdviceTest.keepsAProviderWhoseTransitSessionIsDown`.
