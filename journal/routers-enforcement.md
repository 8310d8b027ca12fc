# Making an unmodified router reject leaks, and fail open

**Problem.** The node returns each route with a verdict. The router must drop leaked routes, and must keep routing,
new routes included, when the node is gone. Neither BIRD nor FRR can make a filter depend on a session's state.

| Option | Outcome |
|---|---|
| A pending table and a second session; only returned routes reach the master table | Works on BIRD 2.0.12 and is tested, but without the node the master table is empty |
| The same with graceful restart | Not built: stale routes outlive their withdrawal, and no new route is accepted |
| The same with a pipe that copies pending routes to the master table at a lower preference | Written, then dropped. A BIRD channel exports from the table that it imports into, so the neighbors would still be sent the leaks |
| **One table and one session, with three preferences**: accepted, rejected, as received | Chosen. A rejected copy outranks the received one and is filtered on export. The same works in FRR with weights |

The cost: a leak for a prefix with no verified route is used until its verdict arrives.
The node supports both layouts with no setting,
because the ADD-PATH direction that a session offers decides its function.

## Decisions in the speaker

- **Loops.** Ignoring routes that carry a verdict community would let a forged one evade verification wherever the
  import filter is missing. The node adds a `CLUSTER_LIST` entry instead, which eBGP cannot carry. It is derived from the
  router's id; one id for the node would hide the routes that one router passes to another.
- **Padding.** A leaked route could be padded until its verdict no longer fits in 4,096 bytes. Such a rejection is
  returned with minimal attributes.
- **Roles over BMP.** Only the router's own RFC 9234 role counts. A customer that claimed to be a provider would turn
  its leaks into `role_conflict`.

## What real routers showed

- FRR 8.4.4 puts its own ASN in front of each eBGP route that it reports over BMP, even before policy. The first test
  saw no leak, because every route was refused for a first AS that was not the neighbor's.
- FRR also reports unchanged routes repeatedly, which would repeat each leak event. The listener keeps a keyed hash of
  each route.
- The Cisco capture's only unicast routes are in a Loc-RIB view, so that peer type is read too.
- Wrong guess: one IPv4 route for each message of that capture (27). An independent count of the prefixes gave 29, as
  the parser did.
