# The commit gate passed a change that made the node reject a neighbor's routes

Found by a model: a new provider was listed as a peer. Its 100 routes stayed `unknown`, gained `leak_proven`, and were rejected. The dry run showed no change.

**Cause.** The dry run compared verdicts, and the gate looked for `invalid`. Routers reject on `leak_proven`.

**Invariant.** The gate uses the routers' predicate on all routes, and an input that is missing or undecided fails a change that it could matter to.
A policy can reject more in one way only: a neighbor that was a provider or unlisted becomes a peer or a customer, and its routes without a role get the upstream procedure.

**Fix.** For such neighbors the scan collects those with a route that gains `leak_proven`, and those with a route that still lacks an answer. Either refuses the change. By reading, three more inputs had passed unseen:

- Routes that awaited their first result.
- All routes under a first policy, since the evaluator gave up without a commitment. A dry run now evaluates them with an unproven last hop.
- A policy that another change had replaced between the check and the commit. The check is now repeated, unless the change drops no provider from the newer policy and restricts only neighbors that were checked.
  Repeating it after every other change would have serialized concurrent changes that today share one write.

A first policy is not refused for leaks that its providers pass on, since every policy rejects those.

**Cost.** Adding a peer or customer needs `--force` while a member on one of its routes without a role does not answer. Reports of a dry run have the new fields `leak_before` and `leak_after`.

**Tests.** `PolicyPreviewTest` compares the dry run with the committed change for seeded tables, also under faults. `HttpPolicyCheckTest` and `ChangeCheckTest`.
