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

A live question of another event loop at first held its link against lookups until it ended. A request whose first round is overdue now passes its
token halves to that loop. Passing them at once would cost a task for each wait on a busy link, where the owner is nearly always looking up already.

## Second halves only while sealing is on

At first every network exported both halves, so that `sealing enable` needed no change on the routers. But a verifier that sees both halves looks
the link up first, and for a network that does not seal that lookup must miss. `bench mass-reset --condition live-only` at 1,000,000 updates/s
(20,000 networks, 32 cores, three alternating runs each) showed the cost:

| Build | Decided in time |
|---|---|
| Release 0.2.0 | 99.9 to 100% |
| Both halves, no sealing | 93 to 96% |

Now the export has second halves only while the setting is on, so a route itself says whether a lookup can succeed. The price is one more export and
load after `sealing enable`. The export follows the setting and not the bundle: a `disclosure_limit` or a host of 0.2.0 suspends sealing and
ends without a command that could ask for a new export. The simulation still attaches both halves without sealing, to cover lookups that miss.
