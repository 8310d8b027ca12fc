# What the limit on unrouted prefixes counts

## Problem

The limit protects against a wrong policy or role that makes a table look leaked. It counted every prefix with only rejected routes, and past it released all of them.
A model leaked 30,000 more specifics of one valid route, as a route optimizer does. All were installed and announced. Any neighbor could also release the others' leaks that way.

## Decision

A prefix with a covering route that is not rejected stays reachable, and does not count. A new route covers only once it has its verdict, or a leaked aggregate would flap the count.
The prefixes with only rejected routes are in a sorted map, so a covering prefix that gains or loses its last route finds them by a range. Other routes skip the map by their length.

| Scope of the count | Why not |
|---|---|
| The router; release the largest incident | One neighbor's few routes can release another's incident |
| Each incident alone | A wrong role toward a provider gives thousands of small incidents, none over the limit, and the protection is gone |
| Each neighbor; release its largest incident | A standing incident is released while a new one grows past it, and enforced again a moment later |
| **Each neighbor; release the incident that crosses the limit** | Chosen |

An incident is here a neighbor and a leaker. When one is released, smaller ones that now fit are enforced again, since they may have crossed only because it grew beside them.
If a released route shares its prefix with another source's leak, it is returned as an alternative, so the other leak stays out of use.

**Costs.** A router can now lose the limit once for each neighbor. If two incidents of one neighbor each fit and together do not, the order of arrival decides, so two nodes may disagree and reject both.

**Tests:** `UnroutedPrefixLimitTest`, with a seeded comparison of what the router holds and the node lists, and `EnforcementControlTest` on BIRD and FRR.
