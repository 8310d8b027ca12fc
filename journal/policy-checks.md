# Checking a secret policy at home

Nobody else can check a secret policy. Dropping a provider in use made the network's routes leaks at other members within seconds, and only `--dry-run` said so.

## Refusing a change

| Rule | Result |
|---|---|
| Refuse whatever the dry run lists | It lists every removed provider, also one whose session ended long ago. Every removal would need `--force`, so operators would always give it |
| Refuse while the policy omits any provider in use | One earlier mistake would block unrelated changes |
| **Refuse what the change makes worse, by the routers' routes** | Chosen |

A change is refused if it drops a provider from which a route is watched, unless the roles show that no such route is transit; if it drops any provider while a configured router has no session;
or if routes without a role would turn `invalid`, as when a provider is typed into the customers. A first policy must list each neighbor whose role is `provider`.

A model that tested this found a provider that sends no route, as with a static default: `--providers none` passed. So a node with a router now also refuses to drop a provider unless one with routes stays.

**What remains.** A node without any router has no evidence, and a provider that sends no route looks unused beside one that does. Refusing there would refuse every removal in every lab and at each member that only proves.
The command warns. Only reports from other members can close this gap. The check also runs before the commit and not within it, so a route that arrives in between is missed; `status` then warns.

## Warnings in `status`

The routers' counters of neighbors would be free, but they lack stream clients, so the check scans the watched paths. The page polls every 2 s, so a result is reused until scans have taken a twentieth of the time.
A request waits 1 s at most. No check runs in the background: a lab has thousands of nodes, and the check of customers sends questions.

A verifier never asks its customer about their own link, so a customer that omits it was `valid` here and a leak one hop further. The check verifies the path `self customer` as an observer. It has no token,
so it can cost that customer one charge, which the first upstream without a token would cost it too.

**Next:** these findings are in no metric or alert, since they are computed on request. A counter of routes for each neighbor and role in the verifier would make the scan unnecessary, and a periodic check cheap.

## Undecided routes

A table stores one byte of each result, so `routes --undecided` evaluates the undecided paths again, from the cache. Which end of an unproven hop is the customer is unknown, so the ranking counts the routes that lack
only one network's answers. That is a lower bound. Ranking by all routes that lack an answer would put the large transit networks first, although their answers prove no hop to a customer.

## The budget's advice

An exhausted budget advised blocking its queriers. In an operator's trial by a model, they were its own customers, asking about route server peers that the policy lacked. `budget show` now names the charged subjects that send routes.
