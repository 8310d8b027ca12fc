# A standby that is upgraded during a partition ignores its exclusion (open)

A model found it on real processes at 0deecd21: 40 s after a customer's removal, the standby was `ready` and gave a verdict from the old list. A standby of 0.3.0 does the same.

**Cause.** The store of 0.3.0 has no in-sync set, and an empty set counts as in sync, because a committer of 0.3.0 issues none. No fix has been tried.

**Test.** `InSyncMembershipTest.standbyThatIsUpgradedInAPartitionNoticesItsExclusion`.
