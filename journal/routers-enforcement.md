# Making an unmodified router reject leaks, and nothing else

**Problem.** The first design returned a copy of every route, and the router forwarded on the copies. On real routers
two BIRDs oscillated when the node died, a restart announced the whole table again, a hung node kept dead routes for
24 s, and link-local next hops and local policy were lost. The rule is now that a prefix without a leak is routed as
without hopproof. Neither BIRD nor FRR can make a filter depend on a session's state.

## Options

**A deny list that the import policy consults.** Tried with one neighbor and 1,000,000 routes that share their
attributes, and a filter of one line, on a machine shared with builds. One entry was added, three times:

| Router | Until the leak is out of use | The router's CPU for that one entry |
|---|---|---|
| BIRD 2.0.12, a ROA table with a settle time of 1 ms, and an import table | 206, 230, 241 ms | 270 to 320 ms |
| FRR 8.4.4 without zebra, an AS path list set through `vtysh`, `delay-timer 1` | 8.1, 10.0, 12.2 s | 15.6 to 20.9 s |

Both filter every received route again, so the cost grows with each full feed, and a neighbor that keeps sending new
leaks keeps the router busy. FRR also needs an agent with the right to configure it, and keeps its list when the agent
is gone. The design's merit is that it is exact: no copy, so no trouble with next hops or tie-breaks.

**Returning routes only for prefixes with a rejected route.** The cost is for each leak and not for each route, one
mechanism serves both routers, and the session's end removes everything. Chosen;
[routers-throughput.md](routers-throughput.md) has its latency. The price is the list of differences for a prefix
with a leak in the manual.

Earlier attempts that still hold: a pending table with a second session works, but leaves the router empty without the
node, and is now strict mode. A pipe that copies pending routes at a lower preference does not work, because a BIRD
channel exports from the table that it imports into.

## Decisions in the speaker

- **A rejection holds nothing of the leak**: an empty path, NO_ADVERTISE and the node's own address as the next hop. A
  copy of the leak could be padded past the message limit or given a next hop that the router drops.
- **iBGP candidates.** The node is a route reflector client, so it gets them, and they carry ORIGINATOR_ID. It removes the
  router's cluster id from the copy, and returns them only where no eBGP route ties, since all copies look internal.
- **End-of-RIB first.** BIRD sends its table grouped by attributes, so a leak can arrive seconds before its alternative.
- **The router sets the hold time of 3 s.** The node still offers 30 s, since in strict mode a lost session loses all routes.
- **Loops.** Ignoring routes that carry a verdict community would let a forged one evade verification wherever the
  import filter is missing. The node adds a `CLUSTER_LIST` entry instead, which eBGP cannot carry. It is derived from the
  router's id; one id for the node would hide the routes that one router passes to another.
- **Roles over BMP.** Only the router's own RFC 9234 role counts. A customer that claimed to be a provider would turn
  its leaks into `role_conflict`.

## What real routers showed

- An IPv6 rejection over an IPv4 session: BIRD drops a link-local next hop, and drops an IPv4-mapped one unless the
  channel has `extended next hop`. FRR resolves the mapped one.
- Once FRR has put its IPv4-mapped address in place of a missing IPv6 next hop, it does so for every later route of
  that session, and valid alternatives vanished. Wrong guesses: `match peer local` does not match on export, and denying
  the next hop `::` also hides link-local routes. The route map now sets `100::`. Over an IPv6 session FRR likewise
  sent its own IPv4 address for a leak with an IPv6 next hop, and then dropped the rejection; that map sets `192.0.0.8`.
- FRR cannot be told to send a route with NO_ADVERTISE, so its import map trades that community for a local one.
- No attribute carries the interface of a link-local next hop, hence the alias with a static route. The differential test
  found that a router applied another router's alias to an iBGP route.
- Wrong guess: that two runs of BIRD agree. Where routes of several ASes tie and have MEDs, the network *without* hopproof
  chose by order of arrival, and with `deterministic med` it once chose an iBGP route over an equal eBGP one. The
  differential test therefore gives a MED only to the provider's routes, which tie with no other AS.
- FRR 8.4.4 puts its own ASN in front of each eBGP route that it reports over BMP, even before policy. The first test
  saw no leak, because every route was refused for a first AS that was not the neighbor's.
- FRR also reports unchanged routes repeatedly, which would repeat each leak event. The store keeps a keyed hash of
  each route.
- The Cisco capture's only unicast routes are in a Loc-RIB view, so that peer type is read too.
- Wrong guess: one IPv4 route for each message of that capture (27). An independent count of the prefixes gave 29, as
  the parser did.
