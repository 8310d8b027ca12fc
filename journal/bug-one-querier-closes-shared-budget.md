# With a standby, one querier within its own limit exhausted the budget for all others

A model found it, testing a49c5a72. Version 0.3.0 has it too.

- **Symptom.** After 12 to 19 routes of one member, another member's route without tokens over a real link was `budget_exceeded`, while the standby had spent nothing.
- **Cause.** Two hosts divided the 8 charges, but each allowed a querier 4. A verifier asks no other host after that refusal.
- **Fix.** The hosts divide the querier's limit too, down to the 3 charges that keep one route from spending it.
- **Remains.** With three hosts and the default limits, a share is 3 charges. A querier's limit of 2 would let one route exhaust it. Sending queriers on to another host
  would need to know whether that one has charges left, or a spent budget would read as `unreachable`. That was not tried.
- **Cost.** With the defaults and one standby, a querier is refused after 12 expected guesses at a host, in place of 16.
- **Test.** `SharedBudgetTest.oneQuerierDoesNotCloseTheFirstOfTwoHosts`; `.oneQuerierDoesNotCloseTheFirstOfThreeHosts` is expected to fail.
