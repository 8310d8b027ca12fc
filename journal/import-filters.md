# Giving routers facts instead of rejections

## Problem

A model that tried 0.4.0 as the operator of an exchange found that clients got a leak while the node said `rejected`. Outranking hides a route only from best-path
selection, and `secondary`, ADD-PATH and a table for each client look past it. It also costs messages for each prefix, and needs a route that wins without being installed, which only BIRD and FRR have.

## Decision

Routers get the proven non-providers that current leaks rest on, and check on import. `FactTable` is the state machine.

| Question | Chosen | Instead of |
|---|---|---|
| Source of the facts | A copy of the leak index, on change, pausing four times its duration | A second listener on the verifiers' threads. It would store each leaking route twice, and cost every user, since nobody knows beforehand who will ask for a filter |
| Which facts | The one, or the pair, nearest to the verifier | All of a result's. A full-table leak then gives thousands, where one covers it |
| The end of a fact | 23 s after its last leak, while its epoch is current | At once. The tag announces the route again, which ends its leak until the new verdict, so a lone leak would oscillate |
| A fresh host outranks a stale one | The router decides, by a marker record; the watcher, by `is_fresh` | The stale host withdraws its facts. Without the log it cannot know that the other is fresh |
| An exempt route under another leak's fact | Listed by prefix and first AS, up to 10,000 | Withholding the fact. One exempt origin would then let every full-table leak through. Translating the conditions fails for the leaker, and a ROA has one ASN |
| The limit | The node looks up each leak's prefix in the router's table, twice a second | Counting leaks, which releases every large leak although it has alternatives. A route server has no limit: none of a leak's prefixes has another route there |
| RTR history | A session id for each connection, and the difference to what it was last sent | Shared serials and deltas. The records are a few kilobytes |

RTR notifies at once, although the draft allows one notification a minute.

## What real routers did

- **FRR cannot simply deny.** That looked best: no tag, no ties, no export rules. FRR 8 then reports the route as withdrawn, which was known. FRR 10.3 passed the differential test, and failed only once the
  test also counted the listed leaks: it does not report the withdrawal of a denied route, so 4 of 67 had ended and stayed. FRR now tags.
- **FRR applies a list line by line,** so a spare set of lists covers the rewrite.
- **Rewriting any list makes FRR check every session that uses it,** and send all those routes over BMP again. With 20,000 routes and a leak of 2,000, a change sent the node 5,750 KiB.
  Monitoring only after the policy, and loading only the changed lists, left 400 KiB. At full size the second step alone took an arriving leak from 24.5 s to 3.3 s, and a standing one from 32.7 s to 16.9 s.
- **Alternation pays in FRR.** 400 patterns took 80 µs a route as 400 lines, and 5 µs as 10 lines. 4,096 patterns take 30 µs, which is 30 s for a full table.
- **BIRD 3 lost a tagged route** that reached the node's table through two pipes, when one announced it and the other withdrew it. The IXP Manager skin now has one path for each route.
- **OpenBGPD** was to use rejections over iBGP. But it has no route that wins and is not installed: `nexthop reject` would blackhole a leaked more specific prefix instead of following the covering route.
  This was reasoned from its manual and not tried, since Debian's 7.7 writes no kernel routes. A second RIB for the node and a list of prefixes remove the leak, also on a route server.
  In 7.7 a rule with a list of RIBs reaches only one of them, so every rule is written twice.

## Vendors

No vendor's router ran. What was checked:

| | Meaning | Syntax |
|---|---|---|
| All four | A test interprets each expression, as whole ASNs or as characters, against the verdict rules | Lists have the form that bgpq4's source writes |
| SR OS | | Every line of the filter, the tokens and the BMP file against Nokia's YANG modules of 26.7, by a throwaway script. They limit a group to 128 entries |
| Junos, IOS XR, EOS | | Some statements were read against Batfish's grammars, the BMP ones against vendors' pages or published configurations. No parser ran |

No source was found for what EOS does with `sub-route-map` in a `deny` entry. ARouteServer could not be installed, so its hooks run under a configuration that calls them as its templates do.
IXP Manager's two sets of templates were rendered once with the skin and stand-ins for its models, and ran on BIRD 2 and 3.

## Measured

`benchmarks/leak-removal`: 1,000,000 routes from a provider, of which a customer leaks 180,000. Times end at a peer's last withdrawal. *Arrival* starts with the leak's first update, *standing* with the change
from report-only to enforce, and *withdrawal* is the router's own time when the customer withdraws the leak. The [manual](../docs/reference/performance.md#removing-a-leak) has the last runs. These earlier ones were single, on a busy machine.

| Router | Mechanism | Arrival, s | Standing, s | Withdrawal, s |
|---|---|---|---|---|
| BIRD 3 | RTR | 2.6 | 5.6 | |
| BIRD 3, 4 threads | RTR | 2.9 | 6.1 | |
| BIRD 3 | Rejections | 6.2 | 4.3 | |
| BIRD 3, no kernel table | RTR | 2.6 | 3.9 | 1.4 |
| BIRD 3, no kernel table | Rejections | 6.1 | 3.1 | 1.5 |
| FRR 10 | Filter, every list rewritten | 24.5 | 32.7 | 4.0 |
| FRR 10 | Rejections | 39.6 | 18.6 | 8.2 |

**The goal of 2 s was missed** in these runs. The routers stood in the way: a changed ASPA table made BIRD filter all 1,180,000 routes again, on top of the 1.4 s that it needs to withdraw the leak at all.
The wrong guess was that the walk in BIRD's filter language was the cost: loading the table took 23.9 s of CPU with it and 23.1 s without. Threads gained nothing.
With a kernel table, the customer's own withdrawal took 2.1 to 5.9 s in BIRD and 3.9 s or more in FRR, so no mechanism could have met the goal on this machine. No idle machine was measured, and FRR only once.

Filters are recommended for every router: an arriving leak goes five to six times as fast, most of it is never announced, and no further prefix is. FRR's BMP sends 148 MiB for the table, where its BGP session sends 22 MiB.

### A table for each direction in BIRD

BIRD subscribes a session to every table that its filter's code names, whichever branch runs. So the providers' sessions now have an import function of their own, which names only the downstream tables.
A second RTR session would need a second listener. Instead the node adds AS4294967295 to the records of downstream patterns, and a pipe copies those. `4294967295 ~ aspa_providers` is a type error in 3.1.8, and `net.asn` too;
the attribute is a community list, so `(65535, 65535)` works. If a later BIRD changes that type, providers' leaks would stay, and the node would alert.

| BIRD 3, 5 reserved cores | Arrival, s | Standing, s | BIRD's CPU for the arrival, s |
|---|---|---|---|
| One table | 2.75 | 7.4 | 9.4 |
| The bound, beside it: providers not filtered at all | 2.08 | 4.4 | 3.9 |
| Two tables, three later runs | 1.81 to 2.02 | 3.4 to 5.0 | 5.6 to 6.6 |

A leak from a provider still makes BIRD check every session, and was not timed. The generated filter of BIRD 2 has the same two functions, also not timed.
For a standing leak, BIRD needs 2.3 s to withdraw the routes even when the customer does, and FRR 3.4 s or more, so no filter can meet the goal there.

## Left out

- With rejections over BGP, `rejected` still means sent. Neither BIRD nor FRR shows what it announces. Adj-RIB-Out would need a copy of every announced table, since a leak is announced before its verdict.
- Holds and facts are in memory. A restarted node serves an empty filter until its routers have sent their tables again.

## FRR loses selections during a soft reconfiguration

In one of three full test runs, FRR 8 kept an eBGP path with local preference 150 beside a valid iBGP path with 200. The first guess was a next hop that became valid late. FRR's source showed the cause,
which is the same in 8.4.4 and 10.3:

1. A changed list starts a soft reconfiguration, which flags every prefix that has a stored route, and then walks them 25,000 at a time.
2. `bgp_process` returns at once for a flagged prefix. So an update or a withdrawal from any session, between two steps of the walk, is stored without a selection.
3. The walk clears the flag and imports the stored route again. If its attributes are unchanged, it is a duplicate, and nothing is selected.

With 100 prefixes the window is one turn of the event loop, hence the rarity. With a full table it is seconds, on every change of the filter. `FrrFilterReloadTest` has 55,000 routes, and failed at its first run
on both versions: **a withdrawn route stayed in the kernel.**

| Option | Assessment |
|---|---|
| **No `soft-reconfiguration inbound`, so FRR sends a route refresh** | Chosen. No prefix is ever flagged. Neighbors resend their routes for each change in their direction, which RFC 9324 discourages for RPKI, and a leaker must answer the refresh. An arriving leak takes 6.2 to 6.5 s instead of 3.3 s (one run), and a standing one 10 to 12 s instead of 17 s |
| Force a selection afterwards, with a `bgp bestpath` command | Not tried. FRR does not tell when the walk has ended, and routes stay wrong until then |
| Change an attribute of every route with each filter | Not tried. It reinstalls the table, and misses prefixes without a route from a reloaded session |
| `delay-timer 0`, and `clear bgp ADDRESS in` for only the sessions with an affected route | Not built. It would spare the other neighbors and the 1 s delay, but turns off FRR's re-evaluation after the operator's own changes |

## Next

Refreshing only the affected sessions cannot meet the goal of 2 s. In `benchmarks/leak-removal` the leaker is already the only refreshed neighbor that has routes, since the provider is in the other direction.
So it would save the timer's 1 s of 6.4, and FRR needs 3.4 s to withdraw those routes even when the customer does. This is from the configuration and the figures above; it was not built.

1. Refresh only FRR's sessions that have an affected route, without its delay timer (the last option above). By FRR's source, each load restarts that timer, so a filter that changes more than once a second would postpone the refresh; this was not tried.
2. Run the four vendors' formats, and ARouteServer, for real.
