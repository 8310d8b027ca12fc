# A failed change replaced a later acknowledged policy when the committer rejoined from an empty disk

A model found it, testing 72a28ff1.

- **Symptom.** A change that only the standby still held was committed long after, and verifiers got `not_provider` for a provider.
- **Cause.** The rejoining host stored the standby's copy whole, and so bypassed the rule that a committer adopts no pending change.
- **Fix.** The fetched copy gets a fence that the log never holds. Its row stays, in case the log has accepted it.
- **Cost.** None.
- **Test.** `MissingCommitmentTest.committerFromAnEmptyDiskDoesNotAppendTheChangeThatItHadForgotten`.
