# A provider that had reached `public_threshold` was not exempt from the budget at the network's other hosts

A model found it, testing 1ca710b6.

- **Symptom.** With both shares spent and the preferred host stopped, the hop to a public provider was `budget_exceeded`.
- **Cause.** The hosts exchange whole ledgers, but adopted only each other's free subjects.
- **Fix.** They also adopt public providers, with their age, if both ledgers have the same last reset.
- **Cost.** None. Each host still counts its own queriers.
- **Test.** `SharedBudgetTest.publicProviderOfOneHostIsExemptOnTheOtherUntilAReset`.
