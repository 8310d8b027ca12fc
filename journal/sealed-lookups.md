# Lookups in the verifier

The verifier had to use sealed answers without a second copy of the verdict rules or of the cache.

A lookup is a state of a link's query, beside the live question. Both write the same cache word, so evaluation, refreshes
and evidence do not know where an answer came from. A rewrite on flat arrays was planned with it, and has not been built.

- **A lookup runs beside a live question.** With one request for each end, a route without tokens would hold the link for
  the second that a silent prover takes to time out. The first version did this only for the end that is asked first, so a
  peering between two silent provers stayed Unknown. `SealedAnswerTest` found it.
- **An end with a current answer is never looked up.** Only its peer claim can be missing, so a garbled peer key leads to
  live questions with no state of its own.
- **Distance counts only after a miss.** The planner asks both ends of a distant link at once, which for lookups would
  double the work and save a millisecond.
- **Second halves are not cached,** so halves of two routes are never paired. A typed path asks live with the first half.

Open: a live question of another event loop still holds its link against lookups until it ends.
