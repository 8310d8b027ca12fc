# A second forced recovery committed the providers of a change that the first had voided

A model found it with seed 25 of `RandomHostFaultsTest`, which failed in 20 of 24 runs.

- **Symptom.** All hosts had the providers of a failed change, with the customers of a later one.
- **Cause.** A host that saw a lower fence voided its pending commitment, but kept the row. When a later recovery lost the current epoch, that row passed for the latest acknowledged one.
- **Fix.** The host drops the row, as it does after a takeover.
- **Cost.** None.
- **Test.** `RepeatedCommitmentTest.secondRecovery…`.
