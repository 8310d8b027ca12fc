# One flipped bit in `node.db` replaced all link tokens while the node was `ready`

A model found it, testing 72a28ff1.

- **Symptom.** The node took the damaged token key for a rotation, and committed an epoch under it.
- **Cause.** Any row that parsed was accepted.
- **Fix.** Each network and each queued request ends with a CRC-32C. A mismatch stops the start and names `restore --replace`.
- **Cost.** Store version 4. Damage from before the migration is not detected.
- **Test.** `RecommitRecoveryTest.refusesAStoreWithOneFlippedBitInTheTokenKey`.
