# A committer on a disk from before its upgrade ignored the exclusions since, and stopped the standby that had a later change

A model found it, testing the [check for an old disk](bug-old-disk-ends-exclusion.md).

- **Symptom.** In a partition, the committer gave verdicts from replaced customers, and its standby was `catching_up`.
- **Cause.** A store of 0.3.0 has an empty set, on which the committer's check had no effect. Only a standby filled that set first.
- **Fix.** Both invalidate a set through one function. A committer without a bound standby keeps its empty set.
- **Cost.** An upgraded committer whose last change is four or more takeovers old waits for a standby's copy.
- **Tests.** `RestoredCommitterTest.diskFromBeforeTheUpgrade…`, `CustomerFaultTest`.
