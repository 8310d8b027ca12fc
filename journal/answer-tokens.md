# Answer tokens and public subjects must not identify customers

## Problem

`not_provider` is the answer for a customer, for a peer until both ends have answered, and for any other network. The
budget treats neighbors and non-neighbors differently, and each visible difference tells them apart. The starting design
had two such differences.

## Renewal

| Rule | Defect |
|---|---|
| Renew a token for neighbors only (the starting design) | The querier compares two tokens, or waits for one to fail while the budget is closed |
| Return a fresh but invalid token for non-neighbors | Shows on the next use while the budget is closed |
| Renew for everyone | Each guess becomes a permanent, free watch on one subject, and they add up |
| **Renew only for `provider`** | Chosen. The answer already identifies the subject |

Every other answer returns the token that was sent, so all expire after the same 30 days. The cost: a verifier without
link tokens loses a peering that is not public if the budget is closed when its token expires.

## Public subjects

If only neighbors could become public, 1,200 colluders would ask about one subject and then see whether it has become
exempt. So a charged guess is counted and becomes public in the same way. It stops being public when its 30 days end and
a neighbor does not; keeping it forever would let the ledger grow without bound. This remains, and costs the coalition
one guess for each non-neighbor that it tests.

## What cannot be closed

The question that spends the last unit of a limit is visible: the next one is refused. The secret draw hides which
question that will be, but once a budget is closed, each refilled unit tests subjects until the first non-neighbor. That
is one wrong guess for each refill, the rate that the budget permits anyway.
