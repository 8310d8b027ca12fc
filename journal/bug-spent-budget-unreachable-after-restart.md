# After a restart, a wholly spent budget of three hosts gave `unreachable` in place of `budget_exceeded`

A model found it on real processes.

- **Symptom.** Three hosts with the default limits had spent their shares. The second was down and the first restarted. All 20 hops were `unreachable`, although two hosts replied.
- **Cause.** `Limiter.partnerShares` was only in memory, and an unknown share counts as open.
- **Fix.** A host starts from its stored copies of the other hosts' ledgers. It stores each with the times converted to its own ledger's clock, so the copy refills from its receipt and not from each restart.
  A copy from before a reset counts as an open share.
- **Cost.** None in the format: an export names its clock's reading, and every reader converts it. A copy that 0.3.0 stored has its sender's clock, so its age is wrong by the difference of the hosts' downtimes until it is replaced. That can only select the other refusal.
- **Tests.** `SharedBudgetTest.spentBudgetOfThreeHostsStaysExceededAfterARestart` and `.storedCopy…`.
