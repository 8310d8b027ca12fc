# The page silently listed only 50 queriers, and only the last pending block.

Found by a model, testing 72a28ff1 in Chromium. It showed with 61 blocked queriers.

**Cause.** The list was truncated without a count, and there was one variable for the pending change.

**Fix.** A row counts the other queriers, and each pending change has its line.

**Cost.** None known.

**Test.** `PageStateTest.countsTheUnlistedQueriersAndShowsEachPendingChange`.
