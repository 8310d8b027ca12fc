# A forced recovery that lost two epochs, or a key rotation, stopped a network whose disk was intact

A model found it, testing 1ca710b6.

- **Symptom.** `commitment_lost` or `keys_lost`, with the advice to restore a newer backup.
- **Cause.** The store kept two commitments and no earlier keys, so it could not tell a log that was set back from one that had moved on.
- **Fix.** It remembers 8 bytes of each earlier root, and each retired signing key. If the log holds one of those roots, the committer commits its latest policy again. If it holds one of those keys, a host repeats the rotation.
- **Rejected.** Committing whenever the stored epoch is above the log's: a disk from before the recovery would replace a policy that was acknowledged after it.
- **Failed attempt.** Remembering 64 roots and one pair of keys, which only moved the limit.
- **Second fix.** A host did not know the roots and keys from while it was down, or from before it joined, which failed `RandomHostFaultsTest` with seed 16; it fails again if only this merge is removed. Hosts now merge the roots of a copy that has their latest commitment,
  and the retired keys of a copy that has their keys. Any other copy may have roots from after a recovery.
- **Cost.** A network's row, which each change writes and copies, grows by 8 bytes for each epoch and 64 for each rotation; not measured. Retired agreement keys are erased.
- **Test.** `LostStateTest`, `LockoutTest`, `ForcedRecoveryLimitsTest`, `ReadmissionTest.repeatsARotationWhoseRetiredKeysTheLogHoldsAgain`.
