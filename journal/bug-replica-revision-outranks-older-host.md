# After a `log replace` or a forced recovery, earlier customers could replace those of a later change at a host of 0.3.0

The [order across a forced recovery](bug-lost-fence-outranks-later-customers.md) introduced it. A model found it by reading, and another reproduced it with a standby that went back to 0.3.0.

- **Symptom.** The host of 0.3.0 missed a change of customers and acknowledged a whole policy. Once the other host returned, both were `ready` with the later providers and the earlier customers.
- **Cause.** Version 0.3.0 orders edits by the fence alone. A host of 0.4.0 added the revision of the replica list if it was out of sync, or had once seen all other hosts run 0.4.0.
- **Fix.** Edits carry the log's [generation](bug-lost-replica-revision-outranks-later-customers.md), which a `log replace` leaves alone. In a log without a forced recovery, both versions therefore order by the fence.
  After one, a host in sync omits the generation again once it sees another host run 0.3.0.
- **Remains.** After a forced recovery, a host of 0.3.0 still loses against an edit that it has missed, if a host made that or an earlier edit while it was out of sync, or before the other went back to 0.3.0.
- **Failed attempt.** A host in sync never used the generation. All `laterEditOf…` tests passed, and three tests with only hosts of 0.4.0 lost a later change to a lost fence.
- **Why no choice of times fixes both.** Let a recovery lose an edit under fence 10. A host of 0.4.0 then makes one under fence 2, and a host of 0.3.0, which has seen neither, one under fence 3.
  The second must be above the first and below the third, but 0.3.0 gives the third a lower time than the first, and merges by time alone.
- **Rejected.** A separate field for the generation, which only 0.4.0 compares, gives no total order with the edits of 0.3.0. Raising the later edits at a merge would let them outrank
  still later ones of a third host. Raising the fence itself by 4096 takes as many commands for each network.
- **Cost.** None.
- **Tests.** `LateLostCommitmentTest.laterEditOf…`, which write the edit of 0.3.0 into the standby's store. `…WithTheGeneration` is expected to fail.
