# Closing the charge oracle

## Problem

The first budget charged every non-neighbor and no neighbor. A querier brought its allowance at a network to the last
unit, asked about a target, and read from the next refusal whether the target was a neighbor. Asking every network
listed 47 of a target's 47 neighbors without one question to it. The secret limits, the ledger wait for all answers and
the empty commits all tried to hide the charge, and the refusal showed it anyway.

## Options

| Option | Odds factor of a free answer | Decision |
|---|---|---|
| Hide the charge better | Unbounded: any limit that closes shows it | Rejected |
| Charge neighbors too | 1 | Rejected: honest routes without tokens would spend every budget, and a stripped leak could not be proven |
| A secret half of the non-neighbors is free | 2 at each end, 4 for a link | Rejected: both ends can be asked |
| **A secret three quarters are free** | 4/3 at each end, 16/9 for a link | Chosen |
| A fresh coin for each question, or each window | Unbounded: repeat until a non-neighbor is charged | Rejected. For the same reason a paid or former subject never becomes chargeable again |

Once the charge may be public, the secret limits, the barrier for free answers, its start delay and the pool of held
answers all go. `bench collusion` gives the coalition the operator's own list of charges.

Wrong guess: free questions need no lock. On a real lab a burst got 27 wrong guesses answered for its first charge, and 54
for eight, because every event loop answered its own run of free questions while one was charging. The count of charges
was exact, so no test saw it. Questions without a token now pass one lock for each network.

## One timing

Free questions are unlimited, so a querier can add up any difference. A customer's stored opening took 20 ns and any other
40 µs. Figures are JMH means of three runs on an idle 32-core AMD EPYC, at 40,000 leaves.

| Option | Outcome |
|---|---|
| Release all answers on a tick | Rejected: a burst of 1,000 questions shows 40 ms of work or none |
| Cache the opening of any subject that was asked about (the first design) | Rejected: 30,000 subjects are now free, and a hit shows that honest verifiers ask about the subject |
| Keep the whole tree | Not built: 3 MB a network, which a lab of 40,000 cannot hold |
| **Recompute the subtree for every answer without a link token** | Chosen. 243 leaves: 42.4, 40.2, 40.1 µs (the first design's recomputation: 40.0, 37.6, 39.4). 27 leaves: 5.5, 4.7, 5.0 µs, for 71 KB a tree in place of 8 KB and a build of 7.1, 6.9, 8.1 ms in place of 6.3, 6.3, 6.6 |

A host of up to 512 networks uses the small subtrees. A `provider` answer uses the stored entry, since it says more than its
latency does. The recomputation itself leaked: each peer in the subtree cost one hash. The locks are now stored, and
copied under a mask for every leaf.

The work first ran on one worker thread with a shared queue. That does not scale with the cores and lets one querier fill
the queue, so it is a round-robin queue on each event loop. The charge is taken before the queue: if it were taken
after, the missing fast `provider` answers would give a whole queue of guesses for nothing.

The token path pays one more hash on a `not_provider` answer: 441, 435, 427 ns at a hub against 356, 412, 354 ns before,
and 1,201, 956, 1,000 ns over 10,000 networks against 932, 915, 847 ns. It allocates nothing. Sending the key unmasked
beside a released seed would save that hash, about 1% of a whole question; one code path was kept.

## Public subjects

Counters had a slot for each neighbor and a locked map for the guesses, which is two code paths, and the free subjects
would need 30,000 more. They are now one table for each host, keyed by the subject's secret hash. Every public subject
expires after 30 days; before, a neighbor stayed.

What remains: a coalition large enough to make a link public sees how many questions that took, and so how many others
had asked without a token. Counting only `provider` answers would close that, but leaks over well-known peerings could
then not be proven during a lock-out. It was closed that way later; see [privacy-review.md](privacy-review.md).

## Latency in 0.3.0

`bench collusion` ran on 6 to 8 cores of a machine whose load average reached 100. The figure is the share of bursts about a neighbor that were faster than one about a free non-neighbor.

| Commit, seed | Customer | Peer |
|---|---|---|
| e6a30c1, 4 | 51.5% | 55.8% |
| e8455b9, 1 | **71.2%** | 59.1% |
| e8455b9, 2 | 48.5% | 49.5% |
| e8455b9, 3 | 48.0% | 52.4% |
| e8455b9, 1 twice more | 47.4%, 56.7% | 59.3%, 43.3% |

71.2% is 3.3 standard errors from chance, and the command fails at 4.5. Seed 1 was repeated to see whether its hub shows a real difference, and it did not. The outlier's cause is unknown.
