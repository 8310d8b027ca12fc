# Stripped routes and the default budget

`bench mass-reset --condition stripped` at 40,000 networks, two phases a run, each run with its own seed. No verdict was wrong.
Other work overloaded the machine in the last two runs, so their shares are no measure of the budget alone.

| Build | Updates a phase | Decided in time | Leaks proven | Exhausted budgets |
|---|---|---|---|---|
| Live answers, no provider claim | 1,000,000 | 99.9%, 100% | 93.2%, 93.3% (a) | 0, 0 |
| Live answers, with the claim | 2,000,000 | 60.5%, 37.2% | 95.7%, 65.8% | 0, 1 |
| Sealed answers | 2,000,000 | 23.8%, 98.5% | 54.9%, 99.5% | 1, 1 |

(a) With the routes that have an invented ASN, about 700 of the 10,600 leaks. Later runs count those apart; the last phase proved 1,378 of 1,379.

In that phase one exhausted budget left 23,103 updates Unknown. The likely cause, not confirmed: a verifier whose first question is slow asks the other end too, so under overload
a hub is asked about its omitted customers. The largest omits about 64, of which 16 cost a charge, and the default pays 8. By that calculation such a hub needs a `guess_limit` of about 128,
or a verifier that does not ask the likely provider early. Neither has been measured.

## Asking the likely provider only when needed

On five continents, where both ends of a distant link were asked at once, 5 to 6 budgets ran out in each phase. The question to the likely provider is
now sent early only with a token, wherever the direction is nearly certain: the origin's hop, the last hop of a long path, and a customer's route. On those hops
the first end's answer is the one that proves a leak, so the wait hides none. It costs a second round trip to a token-less route whose origin is a peer or a provider of
the next network. [scale](scale.md) has the runs.

With that rule, on one machine at 896ac7d and 40,000 networks, two phases of 300,000/s in one site proved all 29,594 leaks and brought no budget near its limit.

Across five continents a budget still runs out, since both ends of a hop in the middle of a path are asked at once. Commit 21c6369 (branch
`token-only-early-questions`) asks those early only with a token too. One lab each, with the same seed and two phases of 200,000/s, which overloaded the lab's simulated links:

| | Exhausted budgets | Near their limit | Updates with `budget_exceeded` |
|---|---|---|---|
| Chosen | 1, 1 | 2, 2 | 3, 4,520 |
| 21c6369 | 0, 1 | 1, 0 | 0, 3,831 |

It only delays the exhaustion, and a distant route's first result no longer proves the leak of a silent leaker (`ProvenLeakTest`), so it lost. The default `guess_limit` stays 32:
a higher one weakens G3 for every network, to serve the few hubs that omit dozens of customers. Such a hub should list them.
