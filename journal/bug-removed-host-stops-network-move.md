# `move --as` from a current backup stayed `catching_up` if a failed host had been removed before the backup

A model found it, testing [the refusal of an excluded host's backup](bug-network-move-trusts-excluded-backup.md). No release has the bug.

- **Cause.** The backup's in-sync set still named the removed host as excluded, and any excluded host could have been the backup's source.
- **Fix.** Only an excluded host that the backup's secrets list counts. A removed host never gets secrets that omit it.
- **Cost.** None.
- **Test.** `MoveDataLossTest.moveWithoutTheFormerKeyIgnoresAnExcludedHostThatWasRemoved`.
