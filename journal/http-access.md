# HTTP access: TLS, credentials and what is public

## Problem

A credential must not cross a network unencrypted, curl and a browser must work on loopback with no set-up, and a
browser cannot pin a key. Monitoring should need no secret, and must give none away.

## Decisions

| Question | Options | Choice and cause |
|---|---|---|
| How does a client know whether to use TLS? | A flag in the profile; a guess from the address; a loopback listener that takes both | Both, by the first byte. The guess fails for a listener on 0.0.0.0 reached through 127.0.0.1. Commands can then always pin the host key, so another process on the port gets no credential |
| An operator's certificate and the pinned key | Two ports; pinning the certificate; SNI | SNI on one port. Renewing the certificate then changes no profile |
| The client library | `java.net.http`; Netty | Netty, which the node already has. The JDK client takes the SNI name from the URL and checks it against the certificate |
| The page's credential | A cookie; the URL; session storage | Session storage. A cookie goes to every port of a host and needs CSRF defenses. A shared link opens in a new tab and asks again, so a link cannot make a signed-in operator spend other networks' budgets |
| Budget metrics | Guesses spent; networks in each state | States. A counter that moves only for a non-neighbor is an oracle for the neighbor list. A state still changes at one secret threshold, which shows about as much as the first refusal does |
| An omitted policy list | Empty; unchanged; an error | Unchanged. A node that cannot read its policy takes only all three lists, because "unchanged" would erase there. Unknown fields and query parameters are errors, since `dryrun=true` would otherwise commit |

## Wrong guesses

- `/health` reported "no sync with the log" first. A node that is not admitted has no sync either, so a new member was
  sent to check the replicas. The network's own state now comes first.
- The leak history first copied whole updates, whose length the leaking network chooses and whose communities hold link
  tokens. It now drops the communities, and the prepends of a path over 64 ASNs.
