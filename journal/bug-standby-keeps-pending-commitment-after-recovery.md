# After a forced recovery, a standby can keep a commitment pending that the committer has dropped

Open. A model found it when one of 100 seeds of `RandomHostFaultsTest`, seed 44, timed out with three `ready` hosts.

- **Symptom.** The hosts decide from the same policy, but a standby's store keeps an unacknowledged change of providers as pending.
- **Cause.** A host voids a pending change when it sees a lower fence. The committer's start raises the fence and repeats the lost epoch, so a standby that returns later may see its change's fence and preceding epoch again. The committer adopts no pending change, and the standby takes over only for a request.
- **Not shown.** That this is what failed in seed 44, whose report did not name the condition. It fits the report, and appeared in 1 of 16 runs of similar steps. The test's message now names each failing condition.
- **Fix.** None attempted. A pending change could record the replica revision beside its fence, which changes the store's format.
- **Test.** `LateLostCommitmentTest.standbyDropsAPendingCommitment…`, expected to fail.
