# A restart voided the repetition of an acknowledged policy, and kept its customers

The [fix for an old disk](bug-old-disk-appends-voided-change.md) introduced it, and no release has it. A model found it with separate processes.

- **Symptom.** After a forced recovery, the committer merged a standby's later customers while its repetition was pending, and restarted. All hosts then had the providers from before the lost epoch, and the latest customers.
- **Cause.** A repetition was recognized by edits equal to the store's, which the merge had changed. Its edits precede the recovery, so the start voided it.
- **Fix.** A start voids only a change whose edits the store does not include. A host saves those edits before it acknowledges a commitment, and in the write that saves a repetition; a merge only adds to them.
- **Remains.** A host that has later customers does not recognize the pending repetition, so [a takeover keeps half of the policy](bug-takeover-voids-repetition.md).
- **Cost.** None.
- **Test.** `RepeatedCommitmentTest.restartKeepsTheRepetition…`.
