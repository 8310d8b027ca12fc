# A backup stopped restoring the policy once the node had committed again by itself

Several models found it independently, testing 72a28ff1.

- **Symptom.** After any listing, or the 7-day refresh, a restored node was `commitment_lost`.
- **Cause.** Each such commit drew a random seed that only the lost disk had.
- **Fix.** Its seed is a hash of the last random seed, the token key, the epoch, the leaf count, the whole policy, and the claim and bundle contents. A node that lacks the log's root plans that one epoch from its stored rows, and adopts it if the root matches. So different trees or bundles never share a seed, and a backup with other customers does not match. The rows of 0.3.0 serve as base seeds unchanged. `policy show-stored` prints the policy of a store that is really outdated.
- **Rejected.** A chain of seeds by epoch alone: after a takeover, two different bundles could have one root.
- **Cost.** One tree build for each stored row when the root is missing, and 32 bytes a row. Whoever holds an old store can follow the epochs until the next change of policy or token key. Epochs that 0.3.0 drew cannot be derived.
- **Test.** `RecommitRecoveryTest`.
