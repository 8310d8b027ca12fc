# The limit on subjects without a token

## Problem

The limit belonged to a connection, so a reconnect, or the next HTTP request, started a new one. Each could hold 3 MB that no
total counted. It had also cost 50 of 967 leak proofs without tokens, and had not been measured since its reserve changed.

Two promises conflict here. A leak whose tokens were stripped should be proven while the prover's budget is open, and forged routes
from one router should not spend the verifier's whole share of that budget. A forged route and a leak between two peers give the
same answers, and a verifier cannot see which answers were charged.

## Options

`./hopproof bench adoption`, labs of 300 networks, about 33 different leaks for each session, one run and one seed for each row.
Cells give the leaks that were proven without any token, of those proven with tokens.

| Option | 10% members, largest first | 50%, random | Outcome |
|---|---|---|---|
| 8 subjects, the last 2 for any path with two unproven hops | About 50 of 967 lost | | The first version |
| No limit on the witnesses of a leak (5ab12c7) | 970 of 970 | 382 of 382 | Dropped in review: about 16 forged routes from one neighbor would spend the share for all sessions |
| 10 subjects, the last 6 for witnesses of a leak that is not proven yet | 958 of 962 | 377 of 377 | Chosen |
| The prover counts real charges for each of a querier's clients | | | Not built. It would keep both promises exactly, but changes the question and the ledger |

So the first promise holds up to 6 to 10 leakers next to one prover, for each client and 30 days. Ten strangers are 2.5 charges in
expectation, and reach the querier's 4 in 22% of cases. Other questions now get 4 subjects, not 6.

A lasting count for every client (by IP address, and one for all HTTP lookups) failed a test of the page: an operator who typed five
paths over one network was refused for a month. Only BGP and BMP routers now keep their count. Other clients' memory is released with their last session.

## Found on the way

- A witness was refused for 250 ms after the limit had refused an ordinary question about the same link.
- A leak with forged tokens and a silent leaker was not proven: after its token search, the request still waited for the leaker.
  The end of a search now resumes the request at once.
- With no role and an unlisted neighbor, both procedures must prove the leak, but only the upstream one's witnesses had the reserve.
