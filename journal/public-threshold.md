# No provider is exempt from the privacy budget

## The problem

Up to 0.4.0, a provider about which 1,000 members had asked without a token became "public", and was answered after the budget was spent. The argument was that so many members see
that link on routes anyway. But the querier need not be one of them, and a refusal costs nothing. A model's study found that one member can ask about every ASN, pay its 4 charges,
and read the providers off the answers that still come. That breaks G3 and P5. In the study's simulation with stripped routes, over 80% of the networks had only such providers.

`bench collusion` had missed it, since no experiment had enough queriers to reach the threshold. It now has a sweep. With 2,400 networks and seed 1, after 2,000 members had verified a stub's provider links:

| | Wrong guesses answered | Providers found after the querier's limit |
|---|---|---|
| 0.4.0's budget | 15 of 2,394 | 5 of 5 |
| Without the exemption (the run drew another stub) | 29 of 2,396 | 0 of 2 |

## Options

| Option | Why not |
|---|---|
| Charge refusals | A spent budget has nothing left to charge, and each new querier starts a sweep again |
| Limit the rate of refusals | A sweep of the 1,152 likeliest providers covers three quarters of a table's answers, and colluders divide it |
| A default of 0, keeping the setting | `init` wrote 1000 into every configuration, so every existing node would stay open |
| State the exception in G3 | A weaker promise |
| **Remove it** | Chosen |

The setting is accepted and ignored in the configuration, the command and the API, whose responses keep both fields, at 0. `PUBLIC` entries of stored ledgers are read and dropped.

## What it costs

Nothing while a budget is open, since a question about a neighbor is free. The cost is during a lock-out. Release 0.4.0 measured both sides: 1,000 generated networks (seed 7), with `public_threshold` 30 and 0.
30 is the same share of the members as the default's 1,200 of 40,000. 200 verifiers saw 727 routes each, 5% of them leaks, with **all** tokens removed. Forged routes then spent the budgets. One run each, on a busy machine.

| Routes, 14,540 in each row but the first | Decided: exempt | Removed | Leaks proven: exempt | Removed |
|---|---|---|---|---|
| Budgets open, no tokens (145,400 routes) | 49.4% | 50.2% | 7,047 | 7,180 |
| Spent; 20 verifiers that had seen these routes | 50.8% | 50.7% | 695 | 698 |
| Spent; 20 new verifiers, no tokens | **38.9%** | **0.6%** | **0** | **0** |
| Spent; the same verifiers with tokens | 100% | 100% | 745 | 745 |

The first row differs by deadlines missed, and the undecided half is peerings, which need a token anyway. So the exemption turned Unknown into Valid for new verifiers, and routers accept both.
**It proved no leak,** because a leak rests on `not_provider` answers, which were never exempt. I had expected a loss of protection, and there is none.

## Do refusals reveal anything else?

I read every refusal of `Budget` and `Responder`. Each depends on the querier, its tokens, the public directory and what is spent. `BudgetTest.refusalDoesNotDependOnTheSubject` compares the replies for seven kinds of subject under six causes.

One state does depend on the subject: at its `disclosure_limit`, a budget answers only about what it has disclosed. But the charge comes before that check, so a sweep ends at the querier's limit like any other. A test holds that order.
