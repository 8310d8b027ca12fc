# `move --as` from a current backup stayed `catching_up` if the committer had started twice since

A model found it on real processes at 7a580e76. Release 0.3.0 moves the network.

- **Cause.** Two starts raise the fence by 4, as an exclusion does, and the move [distrusts a backup](bug-network-move-trusts-excluded-backup.md) that an exclusion has followed.
- **Fix.** The log's blocks tell them apart. An exclusion is one request, and so one block, with at least 3 takeovers of the network; a start has 2. A move without the former host's key
  reads the history if the fence has risen by more than 2, and reads it again if the fence rises meanwhile. If every replica lacks a block, it assumes an exclusion.
- **Rejected.** Trusting any committer's backup would include that of a deposed one. Fetching from the other hosts would give the customers to any holder of the network's key, such as a removed host.
- **Cost.** Such a move replays the whole log once, as after a second admission; not measured. A change of customers after the backup is [lost unnoticed](bug-old-disk-drops-customers.md) also after two starts, which used to stop the move by chance.
- **Tests.** `MoveDataLossTest.moveWithoutTheFormerKeyProceedsAfterTwoStartsOfTheCommitter`, `…AfterRealStarts…`, `.moveWithoutTheFormerKeyFindsAnExclusion…` and `…AssumesAnExclusionIfTheHistoryIsLost`.
