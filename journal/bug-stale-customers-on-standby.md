# A standby that was cut off from its committer decided routes from replaced customers, without end

A model found it, testing 72a28ff1.

- **Symptom.** 45 s after an acknowledged removal of a customer, the standby still proved a leak by it, and was healthy.
- **Cause.** A change of customers stays out of the log, and was acknowledged without the standby, which had no way to learn of it.
- **Fix.** The change keeps the epoch only if each host has confirmed a probe and sent its own copy since this one started. Otherwise it commits an epoch, and a host that lacks that epoch stops answering. Its seed is [derived](bug-backup-outdated-by-recommit.md), so a moved host that has fetched the customers opens it. If a link fails between the probe and the copy, the change fails as indeterminate, and its repetition commits the epoch.
- **Failed attempt.** Refusing the change while a host was unreachable was safe, but a standby's outage must not stop changes.
- **Rejected.** A standby that stops deciding without its committer cannot tell a partition from a dead committer, so it would fail exactly when it is needed. An epoch at the start of every outage would date no change, but would stop standbys that have missed nothing.
- **Cost.** Privacy: while a standby is unreachable, the log dates a change of customers, as an epoch like that of any other change. An observer can pair it with the customer's own epoch. Availability: that standby serves nothing until it has the copy, and a backup from before the change is outdated. A host of 0.3.0 still acknowledges such a change without an epoch.
- **Test.** `FencingTest.customerChangeInAPartitionStopsTheStandbyUntilItHasTheChange` and `standbyChangesCustomersWhileAThirdHostIsDown`; `MoveFileTest.opensTheEpochOfACustomerChangeThatWasMadeWhileTheHostWasStopped`.
