# The collusion benchmark counted a subject's late first charge as a second one

CI found it: `CollusionBenchTest` failed with "the same route spent 12% of a budget again". A model then showed the cause with a paused relay, in 14 to 18 of 40 routes. The failed run itself left no state to examine.

**Cause.** The benchmark read the budget when the verdicts arrived, at most 185 ms after the questions. A question still in flight was charged after the reset, and 12% is one charge of 8.

**Fix.** `RouteCost.compareRounds` compares the charged subjects of both rounds. A subject in both is a repeated charge. One in the second only counts toward the route's first cost, which keeps its limit of two charges.

A second model reviewed it and found a gap: two charges of one subject after the reset counted as first ones. A late subject now accounts for exactly one charge.

**Cost.** A subject that is charged between the first reading and the reset, and again afterwards, counts once. The control still fails both checks.

**Test.** `RouteCostTest`.
