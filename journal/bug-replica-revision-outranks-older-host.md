# After a `log replace` or a forced recovery, earlier customers can replace those of a later change at a host of 0.3.0

Open. The [order across a forced recovery](bug-lost-fence-outranks-later-customers.md) introduced it. A model found it by reading, and another reproduced it with a standby that went back to 0.3.0.

- **Symptom.** The host of 0.3.0 misses a change of customers and acknowledges a whole policy. Once the other host returns, both are `ready` with the later providers and the earlier customers.
- **Cause.** Version 0.3.0 orders edits by the fence alone. A host of 0.4.0 adds the replica revision if it is out of sync, or has once seen all other hosts run 0.4.0; `LocalHistory.hasCurrentPartners` is never cleared.
- **Fix.** None attempted. Clearing that flag would not cover a host that is out of sync, or edits that already have the revision.
- **Test.** `LateLostCommitmentTest.laterEditOfAnOlderHost…`, expected to fail. It writes the edit of 0.3.0 into the standby's store.
