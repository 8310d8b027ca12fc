# A standby's first backup after an upgrade from 0.3.0 expired at the node's next epoch

A model found it, testing 6701a469.

- **Symptom.** The restored host stayed `catching_up`, with no other host left.
- **Cause.** The format of 0.3.0 omits the seed from which the node derives its own epochs. The upgraded standby kept its row, because that had the log's root, and derived other epochs than the committer.
- **Fix.** A row without a base seed takes it from another host's row with the same root.
- **Cost.** None known. A backup from before the upgraded standby has reached the committer still lacks the seed.
- **Test.** `ReplicationRepairTest.upgradedStandbyGetsTheBaseSeedThatItsFormatOmitted`.
