# After a failed host of two is replaced, one querier can exhaust the first host's share for all

Open. A model found it by reading 863cd0c4, and a test confirms it. With the default limits the other queriers get `budget_exceeded` after 2 charges, although the standby has 2 left. It lasts until a refill or `budget reset`.

**Cause.** Both hosts start with 2 of their 4 charges spent. [A querier's limit](bug-one-querier-closes-shared-budget.md) of 3 no longer leaves one for the others.

**Rejected by reading.** Sending the queriers on to the standby, as three hosts do. The querier is below its own limit, so it is sent on too, and spends the other 2 charges: together the 4 that it is promised.
Counting the forfeited half against every querier would leave each a single charge, which one route exceeds.

**Test.** `SharedBudgetTest.oneQuerierDoesNotCloseTheFirstHostAfterAReplacement`, an expected failure.
