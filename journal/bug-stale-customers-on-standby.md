# A standby that was cut off from its committer decided routes from replaced customers, without end

A model found it, testing 72a28ff1.

- **Symptom.** 45 s after an acknowledged removal of a customer, the standby still proved a leak by it, and was healthy.
- **Cause.** A change of customers stays out of the log, and was acknowledged without the standby, which had no way to learn of it.
- **Fix.** Such a change needs every host. It is refused, with nothing saved, unless each host has confirmed a probe and sent its own copy since this one started. If a link fails after the write, the change fails as indeterminate.
- **Rejected.** A standby that stops deciding without its committer cannot tell a partition from a dead committer, so it would fail exactly when it is needed. A signal through the log would date the change, or cost an entry for each network at every outage.
- **Cost.** Availability: while any host is down, or a new standby has not started, a change of customers alone gets status 503. It passes together with a change of providers or peers, or after `standby remove`. A committer of 0.3.0 still acknowledges it unreplicated.
- **Test.** `FencingTest.refusesTheCustomerChangesOfBothSidesOfAPartitionAndKeepsThemOutOfTheLog`.
