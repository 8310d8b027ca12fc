# After a forced recovery that lost all epochs of a network, its host committed the policy of `init` again

A model found it, testing the fixes of 72a28ff1.

- **Symptom.** The host was `ready`, and proved providers that an acknowledged change had removed.
- **Cause.** A host committed its latest policy again only if the log held one of its earlier roots. A log without any root looked like that of a new network.
- **Fix.** The first policy applies only if the store has no commitment. A store's only commitment is planned again, not dropped, if the recovery has lost a listing in its tree.
- **Cost.** None.
- **Test.** `ForcedRecoveryLimitsTest.hostCommitsItsPolicyAgainIfTheLogHasLostAllItsRoots` and `firstEpochOverALostListingKeepsItsPolicy`.
