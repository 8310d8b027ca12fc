# The first commitment, which a node makes by itself, outdated a backup from after `init --policy`

A model found it, testing 6701a469.

- **Symptom.** The restored node was `commitment_lost`, although the policy had not changed.
- **Cause.** The first tree had a random seed. Only later automatic epochs derived theirs from the store.
- **Fix.** The first seed is derived from the network's private keys, like the later ones from it. A store without a commitment plans the log's epoch from its initial policy.
- **Cost.** Whoever has the first private keys and the token key can confirm a guess of the initial policy. The store that holds those holds that policy too.
- **Test.** `RecommitRecoveryTest.restoresTheInitialPolicyFromACopyThatPrecedesTheFirstEpoch`.
