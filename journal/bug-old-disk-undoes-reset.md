# An old disk undid a budget reset for a querier, despite a current copy of the ledger

A model found it, testing 72a28ff1.

- **Symptom.** The status was `open`, and the querier got `budget_exceeded`.
- **Cause.** The copy was applied on top of the old account, whose buckets stayed.
- **Fix.** The account is cleared first, and stays lost until the copy is complete.
- **Cost.** None.
- **Test.** `ShareChangeTest.oldDiskWithACurrentCopyKeepsAReset`.
