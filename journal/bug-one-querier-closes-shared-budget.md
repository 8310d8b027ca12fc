# With a standby, one querier within its own limit exhausted the budget for all others

A model found it, testing a49c5a72. Version 0.3.0 has it too.

- **Symptom.** After 12 to 19 routes of one member, another member's route without tokens over a real link was `budget_exceeded`, while the standby had spent nothing.
- **Cause.** Two hosts divided the 8 charges, but each allowed a querier 4. A verifier asks no other host after that refusal.
- **Fix.** The hosts divide the querier's limit too, down to the 3 charges that keep one route from spending it.
- **Three hosts.** With the default limits a share is 3 charges, and a querier's limit of 2 would let one route exhaust it. So a host that has spent such a share refuses the other queriers as `unavailable`,
  after which verifiers of every release ask another host. It does so only while the ledger copies that the hosts exchange show charges in another share, or a spent budget would read as `unreachable`.
  The querier that has reached its own limit is not sent on. No share changes, so the sum of the charges does not.
- **Cost.** With the defaults and one standby, a querier is refused after 12 expected guesses at a host, in place of 16. With three hosts, a question at a spent share takes a second round trip.
- **Test.** `SharedBudgetTest.oneQuerierDoesNotCloseTheFirstOfTwoHosts`, `.oneQuerierDoesNotCloseTheFirstOfThreeHosts` and `.spentShareOfThreeHostsSendsQueriersOnOnlyWhileAnotherHasCharges`.
