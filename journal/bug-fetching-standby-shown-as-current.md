# An excluded standby that kept up by fetching showed itself as `current`, although it stops with its committer

A model found it by reading the [in-sync set](in-sync-set.md). An upgrade that followed that status would stop both hosts. No release had it.

- **Cause.** A host's own entry said only whether it had the commitment.
- **Fix.** The entry also requires the host to be in sync. It has no cost.
- **Test.** `InSyncSetTest.standbyThatCanOnlyCallStaysCurrentByFetching`.
