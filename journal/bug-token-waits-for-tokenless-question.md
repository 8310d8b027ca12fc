# A route with its link token timed out behind a question without one

A model found it on running nodes. A prover postpones a question without a token while a charge awaits the log.

**Cause.** An end had one live question at a time, so the route with the token waited for the postponed one.

**Fix.** An end may have one question of each kind in flight. Tokens that it refuses meanwhile are not followed by a second question without them.

**Cost.** One more question when routes with and without tokens need the same answer at once; not measured.

**Test.** `LinkTokenTest.routeWithItsTokenDoesNotWaitForAPostponedQuestionWithoutOne`.
