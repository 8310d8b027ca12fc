# The collusion benchmark counted a subject's late first charge as a second one

CI found it: `CollusionBenchTest` failed with "the same route spent 12% of a budget again". A model then showed the cause with a paused relay, in 14 to 18 of 40 routes. The failed run itself left no state to examine.

**Cause.** The benchmark read the budget when the verdicts arrived, at most 185 ms after the questions. A question still in flight was charged after the reset, and 12% is one charge of 8.

**Fix.** `RouteCost.measureRounds` compares the charged subjects of the rounds. A subject in two is a repeated charge. A new one counts toward the route's first cost, which keeps its limit of two charges,
and a further round must show that it stays free.

**Gaps that reviews by other models found.**

- Two charges of one subject after the reset counted as first ones. A late subject now accounts for exactly one charge.
- A subject that was charged between the first reading and the reset, and again afterwards, counted once. The further round reports a budget that does this at each reset.
- The check of 72a28ff1 could not see a second charge in the product: the verifiers had cached their answers, and asked nothing after the reset.
  With a planted defect that forgets paid subjects at a reset, it reported 0%. A colluder now asks about each paid subject, and the same defect gives 25%.

**Limits.** Three quarters of all subjects are free, so in over half of the runs the route has no charge to repeat. Nobody asks again about a subject whose only charge fell between a reading and its reset.

**Cost.** None in the product.

**Test.** `RouteCostTest`.
