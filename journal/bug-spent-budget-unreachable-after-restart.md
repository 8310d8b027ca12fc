# After a restart, a wholly spent budget of three hosts gives `unreachable` in place of `budget_exceeded`

A model found it on real processes. It is open.

- **Symptom.** Three hosts with the default limits had spent their shares. The second was down and the first restarted. All 20 hops were `unreachable`, although two hosts replied.
- **Cause.** `Limiter.partnerShares` is only in memory, and an unknown share counts as open. `BudgetOpener.openBudgets` passes the stored copies of the other hosts' ledgers only to `observePartnerLedger`.
- **Fix.** None was attempted. The stored copies could initialize `partnerShares`, once their times are converted to this ledger's clock.
- **Test.** `SharedBudgetTest.spentBudgetOfThreeHostsStaysExceededAfterARestart`, expected to fail.
