# On a congested link between relays, a prover's replies to a flooding querier displaced its replies to the others

A model found it by reading ([privacy-review.md](privacy-review.md)).

**Cause.** A link's queue was fair among source hosts. All replies of a prover were one flow, although its queriers decide their number.

**Fix.** Within a flow, the targets of replies take turns. Once the flow is at its limit, targets with a small backlog still have a reserve.

**Rejected.** With a flow for each target or each pair, one host could claim thousands of shares by addressing messages to all others.

**Cost.** One querier's replies may fill 6 of the source's 8 MiB. A queued frame takes a second hash lookup; links that keep up queue nothing. Not measured.

**Tests.** `ReplyFairnessTest`, and two cases with targets in `FairQueueTest`.
