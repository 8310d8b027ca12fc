# `standby remove` of a third host at a standby with a lost epoch committed half of the lost policy

A model found it, testing the [wait of a host that returns alone](bug-late-host-revives-lost-commitment.md).

- **Symptom.** Both hosts had the lost providers with the committer's later customers.
- **Cause.** Any queued removal ended the wait for the committer's copy.
- **Fix.** Only a removal of the committer ends it.
- **Cost.** Another removal stays queued until the committer is reachable or is removed too.
- **Test.** `LateLostCommitmentTest.removalOfAThirdHost…`.
