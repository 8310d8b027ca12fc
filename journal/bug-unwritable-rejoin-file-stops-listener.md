# A host that could not write `rejoin.json` never opened its replication listener

A model found it, reading 6701a469, and a test reproduced it.

- **Symptom.** The hosts never became reachable and current for each other.
- **Cause.** The listener, `admission.json` and the enforcement settings were updated after that file, in one `try` block.
- **Fix.** Each of the four updates runs whether or not another fails.
- **Cost.** None known.
- **Test.** `ReplicationRepairTest.hostThatCannotWriteItsRejoinFileStillListens`.
