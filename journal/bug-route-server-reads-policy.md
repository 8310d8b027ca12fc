# A route server and one customer read a network's whole policy

A model found it while testing 0.5.0. The server announced one route for each of 2,000 ASNs. Exactly those of the network's neighbors reached the customer with a working link token, even under `guess_limit = 0`.

**Cause.** Every shipped configuration selected the token of a route server's route by its first AS, among all neighbors. Nothing authenticates that ASN.

**Rule.** What a neighbor writes in a route affects only that route, unless its session vouches for it.

**Fix.** `tokens export --route-server ASN=CLIENTS` names each server's clients, and every format has a policy for each server with only their tokens. The list is for one server, so that a second exchange learns nothing of the first.
OpenBGPD's rules match the session's peer as well as the first AS. Operators keep their own copies of our files, so the export also disarms the old calls: it empties the policy that selected by first AS,
and BIRD's `hopproof_tag_import` ignores a route with the role of a route server. A rotation therefore cannot lose the new tokens the same way.

**Rejected.** A list in the network's record would need no option, but a new format and a feature level. A list from the server's routes is what the server controls.

**Cost.** Until the operator lists the clients, peerings over a route server are `peering_unconfirmed`. An exchange that writes the IX-F export still chooses whom it can test; the threat model says so, and warns of an unattended `policy learn-peers` without a file.

**Tests:** `PrivateLinkTest`, which compares two federations that differ in one link on every open-source router, and `TokenConfigTest`. No vendor's router ran.
