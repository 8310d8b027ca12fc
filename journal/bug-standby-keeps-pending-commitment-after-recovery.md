# After a forced recovery, a standby could keep a commitment pending that the committer had dropped

A model found it when one of 100 seeds of `RandomHostFaultsTest`, seed 44, timed out with three `ready` hosts.

- **Symptom.** The hosts decided from the same policy, but a standby's store kept an unacknowledged change of providers as pending.
- **Cause.** A host voids a pending change when it sees a lower fence. The committer's start raises the fence and repeats the lost epoch, so a standby that returns later may see its change's fence and preceding epoch again. The committer adopts no pending change, and the standby takes over only for a request.
- **Not shown.** That this is what failed in seed 44, whose report did not name the condition. It fits the report, and appeared in 1 of 16 runs of similar steps. The test's message now names each failing condition.
- **Fix.** A committer that receives a copy with a pending change, and has none itself, raises the fence as at its start. That voids the change on every host.
- **Rejected.** Dropping the change at the standby is unsafe while the log may accept it. A takeover by the standby would exclude a committer that it cannot call.
- **Cost.** Two log commands, within 5 s of the standby's return. A committer of 0.3.0 raises nothing.
- **Test.** `LateLostCommitmentTest.standbyDropsAPendingCommitment…`.
