# Generated topology and routes

Timings here were taken on a shared 32-core machine beside other builds, with JDK 17. They guided the design and are not
product figures.

## Problem

The benchmarks need an Internet-like graph and the routes that any of its 40,000 networks would select. A `mass-reset`
at 1,000,000 updates/s needs 5,000,000 routes over hundreds of verifiers, `steady` touches every verifier, and a worker
of a deployment has one core and 4 GiB.

## The graph

Networks are built by rank, with providers drawn from a Zipf distribution over lower ranks and peerings filled from a
power-law degree sequence. Seed 7:

| Networks | Time | Stubs | Providers: mean, p99, max | Peer links per network, p99, max peers | Largest hub | Top 100 |
|---|---|---|---|---|---|---|
| Target (78,643) | | 84% | 2.0, 8, 201 | 5.2, 187, 9,704 | 6,600 | 40% |
| 2,000 | 0.09 s | 84% | 1.96, 9, 20 | 1.87, 82, 246 | 320 | 73% |
| 40,000 | 0.47 s | 84% | 2.04, 8, 201 | 4.93, 187, 4,920 | 6,400 | 40% |
| 78,643 | 1.15 s | 84% | 2.04, 8, 202 | 5.00, 186, 9,673 | 6,600 | 34% |
| 100,000 | 1.54 s | 84% | 2.02, 8, 201 | 5.00, 187, 9,704 | 6,600 | 32% |

The exponents are fitted at 40,000, so the share of the top 100 drifts at other sizes. Paths at 40,000 had 4.8 hops on
average, counting the hop to the verifier.

Two departures from the real graph are deliberate:

- A hub of 6,000 customers is 15% of a 40,000-network federation, against 8% of the real Internet. No Zipf exponent gives
  both that hub and a 40% share for the top 100, so the hub's customers are assigned separately. The next largest
  network has about 1,500.
- The largest hub is not in the clique. A provider-free hub has no provider to remove, and giving it one changes almost
  no verdict, so `hub-change` would have had nothing to converge.

One departure is not: a full table had 41,580 distinct links for the verifier that was sampled, where a real one has about
51,000. Real tables vary the path by prefix; here all prefixes of an origin share one. `single-reset` therefore asks about
a fifth fewer questions than a real table would cause. `mass-reset` is unaffected, as it uses one prefix per origin.

## Route selection

| Option | Cost at 40,000 networks | Outcome |
|---|---|---|
| A shortest valley-free search from each verifier | One pass over 280,000 links per verifier (estimate) | Not built: a provider prefers its customer's longer route, which this misses |
| Memoized tables of all transit networks | 6,400 x 40,000 x 3 bytes = 770 MB (estimate) | Not built: too large for a worker |
| One origin at a time, provider routes on demand | 5,000,000 routes in 2.2 s, no table stored | Chosen |

Only an origin's transitive providers have customer routes, and only their peers have peer routes. Everything else is a
memoized recursion over a verifier's few providers. The fixed cost is the scan of the peers of each origin's providers:
on one core, `generate updates` took 7.7 s in all for 100,000 routes from nearly all origins.

**Wrong guess.** Mutual transit makes a cycle of providers. Marking a network as having no route while its recursion is in
progress seemed enough. It left the other end without a route whenever that end had no further provider (20 of 3,540
pairs in a topology of 60 networks), and made routes depend on the order of queries, which workers do not share. Now only
the end nearer to the clique sends a full table.

## The oracle

The verifier computes ramps. The oracle instead runs two copies of an automaton for `up* peer? down*`, one on what the
answers establish and one on what they leave possible, so a mistake in ramp arithmetic cannot be in both. It also takes
the cited answers as its input, which judges a result in whichever epochs it cites without knowing when it was issued.
