# If a forced recovery also loses a `log replace`, earlier customers can replace those of a later `policy set`

Open. A model found it by reading the [order across a forced recovery](bug-lost-fence-outranks-later-customers.md), and another reproduced it with separate processes.

- **Symptom.** Both hosts are `ready` with the later providers and the earlier customers.
- **Cause.** `force-recovery` adds 1 to the surviving revision of the replica list, which does not exceed the lost one. The fence then decides, and the recovery has lowered it.
- **Fix.** None attempted. It needs a number that each recovery raises above all that it loses.
- **Test.** `LateLostCommitmentTest.customersUnderALostReplicaRevision…`, expected to fail.
