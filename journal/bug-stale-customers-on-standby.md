# A standby that was cut off from its committer decided routes from replaced customers, without end

A model found it, testing 72a28ff1.

- **Symptom.** 45 s after an acknowledged removal of a customer, the standby still proved a leak by it, and was healthy.
- **Cause.** A change of customers stays out of the log, and was acknowledged without the standby, which had no way to learn of it.
- **Fix.** The committer excludes every host that it cannot reach from the [in-sync set](in-sync-set.md), through the log and whether or not there is a change.
- **Failed attempts.** Refusing the change was safe, but a standby's outage must not stop changes. Committing an epoch for it [dated the change](bug-epoch-dates-customer-change.md).
- **Cost.** See the in-sync set. A standby of 0.3.0 still decides from the old list.
- **Test.** `InSyncSetTest.partitionHasTheSameEffectWithAndWithoutAChangeOfCustomers`.
