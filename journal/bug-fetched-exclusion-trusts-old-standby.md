# After its committer's removal, an excluded standby trusted an excluded standby of 0.3.0, and dropped a change of customers

A model found it on real processes at a49c5a72, with a link that failed in one direction. No release had the bug.

- **Cause.** The standby had fetched the set of its own exclusion, which therefore did not look superseded. [That alone](bug-move-rejects-old-standby.md) made a search trust any copy without a set.
- **Fix.** Once a host of the set is removed, such a copy counts only if the set is valid and names its sender.
- **Cost.** None.
- **Test.** `InSyncMembershipTest.copyWithoutASetDoesNotConfirmAHostThatHasFetchedTheExclusionOfBoth`.
