# A `restore --replace` that failed and was repeated dropped the host's other networks

A model found it, testing 6701a469.

- **Symptom.** After a full disk, the second run exited with 0, and the node no longer had its other network.
- **Cause.** The store was archived first, and the other networks were only in memory until the last step.
- **Fix.** The new store is built aside, the old one is copied to the archive, and one rename replaces it.
- **Cost.** Room for two more copies of the store.
- **Test.** `BackupContentTest.aReplacementThatFailsAndIsRepeatedKeepsTheOtherNetworks`.
