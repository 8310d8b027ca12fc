# HTTP access: TLS, credentials and what is public

## Problem

A credential must not cross a network unencrypted, curl and a browser must work on loopback with no set-up, and a
browser cannot pin a key. Monitoring must give no secret away, and no client may exhaust the host's memory or lock the
operator out.

## Decisions

| Question | Options | Choice and cause |
|---|---|---|
| How does a client know whether to use TLS? | A flag in the profile; a guess from the address; a loopback listener that takes both | Both, by the first byte. The guess fails for a listener on 0.0.0.0 reached through 127.0.0.1. Commands can then always pin the host key, so another process on the port gets no credential |
| An operator's certificate and the pinned key | Two ports; pinning the certificate; SNI | SNI on one port. Renewing the certificate then changes no profile |
| The client library | `java.net.http`; Netty | Netty, which the node already has. The JDK client takes the SNI name from the URL and checks it against the certificate |
| The page's credential | A cookie; the URL; session storage | Session storage. A cookie goes to every port of a host and needs CSRF defenses. A shared link opens in a new tab and asks again, so a link cannot make a signed-in operator spend other networks' budgets |
| Budget metrics | Guesses spent; networks in each state | States. A counter that moves only for a non-neighbor is an oracle for the neighbor list. A state still changes at one secret threshold, which shows about as much as the first refusal does |
| An omitted policy list | Empty; unchanged; an error | Unchanged. A node that cannot read its policy takes only all three lists, because "unchanged" would erase there. Unknown fields and query parameters are errors, since `dryrun=true` would otherwise commit |
| Status and metrics | Public totals; a third credential for monitoring; any credential of the host | Any credential. Public question counts and budget states were observable by every member. A third credential would change the store, backups, replication and rotation for a reader that the router credential already fits |
| Memory | A limit for each connection; one total; one total for each kind of credential | One for each kind. 400 requests that stopped one byte short of 4 MiB ended a host with a 1 GiB heap, although each was within its limit. With one total, a router could starve the operator. The first 64 KiB are exempt, so status still works when a quota is exhausted |
| The output of a batch | Charging it once formatted; reserving its upper bound first | The upper bound, shrunk after formatting. Two bytes of input can become 200 of output, or 2,400 with proofs, so charging afterwards bounds nothing |
| The connection limit | Refusing the new one; a shorter idle timeout; evicting an idle one | Evicting, from the address with the most. 1,100 silent sockets locked the API, and any timeout only sets the rate at which they must reconnect |
| A stalled event loop | A probe for each `/health` request; a heartbeat task | A heartbeat each second. A probe would let anyone wake the verifiers' loops |

## Wrong guesses

- Totals looked harmless without a credential. On a host of one network, which is production, they are that network's figures.
- `/health` reported "no sync with the log" first. A node that is not admitted has no sync either, so a new member was
  sent to check the replicas. The network's own state now comes first.
- The event history first copied whole updates, whose length the leaking network chooses and whose communities hold link
  tokens. It now drops the communities, and the prepends.

## A credential for Prometheus

The scraper held the router credential, which also verifies paths, announces routes and lists leaks.

| Option | Outcome |
|---|---|
| `/metrics` without a credential on loopback | Any local user or web page could read the leak and router counts |
| A third stored credential | A new field in the store, the backup and the replication, and its own rotation |
| A hash of the stored hash of the router credential | Chosen. No format changes, every standby accepts it, and rotating the router credential revokes it |

It cannot be rotated alone. Whoever reads the data directory can derive it, but has the keys anyway. It has a quota of its own, so a
scraper cannot use up the routers' requests.
