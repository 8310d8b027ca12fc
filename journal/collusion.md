# Which budget to ship, and how it was tested

Figures are from `bench collusion` at 12,000 networks, seeds 20270108 and 7. docs/reference/threat-model.md has the tables.

## Problem

Many queriers, each under its own limit, map a whole policy. The control confirms it: with per-querier limits alone,
1,000 colluders enumerating blindly learned about half of each target and 10,000 learned all, through 11,990 answered
wrong guesses.

## Options

| Option | Coalition | Honest routes through the target | Decision |
|---|---|---|---|
| Per-querier limits | Learns everything | Never refused | Kept only beside the shared limit, so that one member cannot spend it |
| One shared limit on wrong guesses | At most 32 wrong guesses; confirms any list that it has | No refusal without an attack. During one, 92 to 100% refused without tokens, none with | Default |
| Tokens only | Nothing beyond its routes | 91 to 100% refused without tokens, none with | A setting: it needs router configuration at the network and communities kept along the path |
| A cap of 16 disclosures | At most 16 links | With tokens and an attack that fills the cap with little-used peerings, 18% and 94% refused at the transit network. In an earlier run, a network with 121 links refused 13% to 30% with no attack | A setting, off by default |

## Wrong guesses

- I expected the budget to protect most peerings from a large coalition. It does against 10 members, whose best routes
  cross 6 to 7% of them. 1,000 random members cross 88 to 90%, because a peering is used by the cones of both ends. No
  budget helps there.
- I expected public links to make a lock-out harmless. They keep only 48 to 63% of routes decided, since a route needs all
  of its links and most peerings are in fewer than 1,000 tables.
- I assumed that a provider's answer about its customer is never needed. With the hub's cap exactly filled by its 16
  peers, so that only customers were refused, 0.1 to 0.6% of routes still became Unknown. The likely cause is the 1% of
  leaked routes, where the provider must deny mutual transit; I did not trace them.
- The first hub was the network with most customers, which had no peer, and the second the largest with both providers and
  peers, which had only 148 customers. It is now the largest with peers, a member of the clique.

## What the benchmark simulates

Making links public through real verifiers would take 1,200 full tables for each trial. The benchmark instead computes
every member's table, and sends a link's question from as many members as have the link. Colluders use the keys of the
lab's hosts, so 10,000 of them share four connections to a target.

## Second benchmark: inference, not proofs

The benchmark above counted a link as learned only when the coalition held its proof, so it passed while one querier could
list a network's neighbors from refusals. Its tables were in docs/reference/threat-model.md up to release 0.1.0.

| Option for the score | Decision |
|---|---|
| Code each known attack, and count its right and wrong claims | Rejected: it finds only the attacks that were thought of, as before |
| **Group pairs by everything observed, and compare each group's frequency among links and among other pairs** | Chosen. It is the guarantee itself, and the best strategy on those observations |

The coalition is given more than it could get: the exact list of hidden links as suspicions, and the operators' own lists
of charges in place of a clock that the lab cannot advance by a refill. Three seeds at 12,000 networks gave odds factors of
1.76 to 1.81, against 16/9 in theory, and no peering proven or inferred. The control lost every one.

The control is a model in the lab, since the old behavior is no setting. It has no timing; the timing control is a question
with a token, which takes the stored opening. Single questions are lost in the relays' batching, so a sample is a burst.

The colluders ask under 100 ASNs that have no links. Adding the lab's endpoint as a further host of real members failed:
their committers unbind a host that they do not list, and it would have halved their shares.

Removed: the strategies against three targets, which the exact list subsumes; the `hard_cap` and per-querier settings; and
the customer cone experiment, whose result is in customer-cone.md.
