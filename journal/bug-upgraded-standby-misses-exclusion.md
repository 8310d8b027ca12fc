# A standby that was upgraded during a partition ignored its exclusion

A model found it on real processes at 0deecd21: 40 s after a customer's removal, the standby was `ready` and gave a verdict from the old list. A standby of 0.3.0 does the same.

- **Cause.** The store of 0.3.0 has no [in-sync set](in-sync-set.md), and an empty set counted as in sync at any fence, because a committer of 0.3.0 issues none.
- **Fix.** An empty set has a fence too, and expires like any other. It is the fence at the committer's last copy, or in a store of 0.3.0 that of the last change.
  That also covers a committer that is upgraded during the partition.
- **Rejected.** Distrusting every store of 0.3.0 until its committer replies would stop a standby that is upgraded while the committer is down.
- **Cost.** Such a standby does stop if the fence has risen by over 2 since its last change, as after two starts of an upgraded committer.
- **Remains,** from reading. A host of 0.3.0 that receives a change while it is excluded, and whose reply is lost, records the present fence. So does one that takes the current epoch from a third host.
- **Tests.** `InSyncMembershipTest.standbyThatIsUpgradedInAPartition…`, `takeoverDoesNotHide…` and `standbyThatIsUpgradedAfterManyTakeovers…`, `CustomerFaultTest`.
