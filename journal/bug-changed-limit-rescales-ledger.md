# A raised `guess_limit` stayed exhausted, and a lowered one answered past itself

A model found it in 0.5.0: 32 guesses showed as 1,000 of 1,000 after a raise, and 100 guesses as 4 of 32 after a reduction.

**Cause.** A bucket stores the time that its refill needs, and the count was derived with the present limit.

**Invariant.** The budget counts what was spent, whatever limit applied then.

**Fix.** `WriteDraft` converts the buckets in every step that changes the effective limits, also by a host's configuration. `Ledgers.applyLimits` replays the window's charges under the new limit,
and converts what older charges can explain as a count. The rest stands for lost charges, and keeps its time. A closed budget refills at the default rate. The record's format is unchanged.

**Rejected.** Scaling the time alone: a cap at one window forgets charges when the limit is lowered and raised again, and without the cap a reduction closes the budget for years.
Replaying alone forgets a bucket that a conflict has marked as spent.

The first version converted lost charges as a count too, and a model found that `guess_limit` 0 and back then refilled them.

**Limits.** After a conflict, a raised limit stays exhausted until the refill or a reset, and a much lower limit in between can refill a part. A host of 0.5.0 that changes a limit still converts nothing.

**Tests.** `BudgetTest.spentChargesCountUnderEveryLaterLimit`, and the two tests after it.
