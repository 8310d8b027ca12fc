# BGP, BMP and enforcement against the standards

A model compared 0.4.0 with the ASPA verification draft and RFCs 7854, 8671, 9069, 9234 and 9774, and listed the defaults that only a note stood against.

## Changed

| Difference | Now | Remark |
|---|---|---|
| An empty path from eBGP had no verdict | Malformed | Over BGP the import policy's communities show eBGP. An FRR aggregate inherits them, and operators tag their own prefixes with the customer role to export them, so both stay internal. A neighbor with only a link-local next hop that also forges our AGGREGATOR still passes for such an aggregate |
| BMP took an unlisted peer with a foreign first AS for a route server, and blamed that AS | Malformed, unless the router states the role or `route_servers` lists the peer | No inference is safe. Requiring a listed first AS still lets a peer frame that one, and a peer can mimic any pattern of paths |
| A VRF's routes were verified | Skipped, unless `instances` lists it | BMP cannot tell a VPN from the Internet in a VRF |
| Two Loc-RIBs replaced each other's routes | The BGP identifier is in the key | |
| A leak was listed from Adj-RIB-In and again from the Loc-RIB | Once | Matched by path and next hop, 4 bytes a route. Matching by first AS alone would hide the route of a second, unmonitored session with that AS |
| Mirroring, Adj-RIB-Out and other families were skipped silently | `status` warns until a session has a route to verify | Mirroring has no initial table, so decoding it would give a partial view that looks whole |
| AS_CONFED_SET was dropped | Malformed, like AS_SET | Treating it as a withdrawal at the node would leave the router using the route unverified. A path with nothing else is the network's own |
| Differing Role capabilities: the last counted | Role Mismatch over BGP; no role over BMP | |
| The shipped configurations set no role | They do | GoBGP 3.10's BMP example has none |
| A copy kept OpenBGPD's own ORIGINATOR_ID | The attribute is removed, and the route counts as eBGP | |

Confederation segments in AS4_PATH, which any distant AS can add, also made a route pass for an internal one. They are now ignored, as RFC 6793 says.

## Kept, and why

| Difference or default | Reason |
|---|---|
| Over BGP, ASNs before the stated neighbor are ignored | The node sees the path after `local-as` and import prepends, and cannot tell those from a neighbor's. Only the router sees it as received, and the shipped `enforce first as` is the draft's check |
| BMP verifies routes from iBGP, confederation members and the Loc-RIB | The draft leaves them to the router at the edge, but a monitored reflector is often the only view. Only the external path is verified, by the policy, and nothing is rejected |
| BMP version 4 closes the session | It is a draft with another framing. The cause is logged |
| Fail open | A router that drops all routes without its node is the larger outage. A rejection is a route of the node's session, so it ends with it. Holds cover the log, a standby the node, and strict mode fails closed |
| `enforce` from the first session | Connecting a BGP session with these import rules is the decision to enforce; BMP only reports. The limit bounds what a wrong policy costs |
| An ADD-PATH session announces a rejected leak; weights, preferences, dampening and `suppress-fib-pending` | All follow from outranking a leak instead of filtering it. The node cannot see those settings, and BGP has no message that removes another session's route. It needs a check on import, with facts over RTR or generated filters |
| BGP and BMP are unencrypted | The listeners default to loopback. TCP-MD5 would authenticate, but no router encrypts these sessions |
| The node keeps no earlier proofs | A cached answer is a few bits, and keeping its proof would multiply the cache. Fetching proofs for each new incident would spend questions at the worst moment; not tried |

## Next

A check on import replaces outranking, and with it most of the known issues of FRR. Holds then have to apply to facts, and be saved across a restart.
