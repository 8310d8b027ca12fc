# Answering only the customer cone: not adopted

## Problem

Under the default settings a coalition that knows a link can confirm that it is a peering: `exact_list` learns 100%. A
valley-free route crosses a peering only on its way to the customer cone of one end, so it seemed that only those
verifiers need the answer.

## Comparison

`bench collusion` computes the rule's effect from the topology and 100,000 routes (12,000 networks, seeds 20270108 and 7).
It was not built into the prover. The computation gives it free and truthful knowledge of all cones, so these are its best
figures.

| Rule | Honest routes answered | A coalition with the exact list learns the peering |
|---|---|---|
| None (default) | 100% | Always |
| Refuse every question from outside both cones | 19.4%, 20.8% | If a colluder is in a cone: 20 to 29% of peerings for 10 members, 94 to 95% for 1,000, 99.9% for 10,000 |
| Refuse only questions about peers | 99.4%, 99.5% | Always: only a peer is refused. Worse, a refusal needs no answer from the other end |
| Answer, but withhold the peer claim | Not computed; leaks stay decided | Always: a link whose two ends both say `not_provider` is a peering |
| Tokens only (`guess_limit = 0`, measured on the lab) | 100% with tokens | If a colluder received a route over it: 6 to 7%, 88 to 90%, 99.7 to 99.8% |

The first rule fails because an uphill link is seen by the whole Internet, not by a cone. The second misses 99.9% because
leaked routes cross peerings towards other networks, and those are the routes that matter. It also makes the refusal
depend on the answer, which no variant that spares uphill links can avoid.

## The cone cannot be proven either

A prover knows only its direct customers. A deeper verifier would show the `provider` openings on its path, which costs
a further round trip. But a provider list is one network's own statement: a colluder commits any member of the cone as its
provider and has a valid chain. To prevent that, each provider must vouch for its customers, hop by hop down the cone.

A link token attached on export is that chain, carried by BGP at no extra round trip, and it admits fewer colluders than the
cone does in every row. So the default stays, and the threat model recommends tokens only to a network that must hide a
suspected peering.
