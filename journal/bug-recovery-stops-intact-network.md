# A forced recovery that lost two epochs, or a key rotation, stopped a network whose disk was intact

A model found it, testing 1ca710b6.

- **Symptom.** `commitment_lost` or `keys_lost`, with the advice to restore a newer backup.
- **Cause.** The store kept two commitments and no earlier keys, so it could not tell a log that was set back from one that had moved on.
- **Fix.** It remembers its last 64 roots and its previous keys. If the log holds one of those roots, the committer commits its latest policy again. If it holds those keys, a host repeats the rotation.
- **Rejected.** Committing whenever the stored epoch is above the log's: a disk from before the recovery would replace a policy that was acknowledged after it.
- **Remains.** A loss of two rotations, of over 64 epochs, or of the first epoch with its successor, needs the operator. `policy show-stored` prints the policy.
- **Cost.** Up to 512 bytes for each network, and the retired keys stay on disk until the next rotation.
- **Test.** `LostStateTest`, `ReadmissionTest.repeatsARotationWhoseRetiredKeysTheLogHoldsAgain`.
