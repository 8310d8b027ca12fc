# A change of customers committed an epoch while a standby was unreachable, and so showed in the log

A model found it, reviewing 6701a469 against the promises. No release had it.

- **Symptom.** An observer of the log could pair that epoch with the customer's own, which reveals the link.
- **Cause.** The epoch was the means to [stop the unreachable standby](bug-stale-customers-on-standby.md).
- **Fix.** The log records the lost contact instead, when it happens: see the [in-sync set](in-sync-set.md), also for the cost.
- **Test.** `FencingTest.customerChangeInAPartitionStaysOutOfTheLog` and `standbyChangesCustomersWhileAThirdHostIsDown`.
