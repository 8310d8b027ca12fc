# An old disk or backup of a network's only host drops changes of customers, unnoticed

It is a documented limit, and it is still open.

- **Cause.** Only that disk records the change. To notice the loss, the host needs a record elsewhere that changes with the customers, and the log would date the change.
- **Narrowed.** The seed of an automatic epoch [depends on the customers](bug-backup-outdated-by-recommit.md), so a copy that lacks the change opens no later epoch, and is `commitment_lost`. A sealing network has one within 7 days. With a standby, every acknowledged change is on all hosts, or in an epoch.
- **Rejected.** Distrusting the customers after every start stops a node that only rebooted.
- **Test.** `LostStateTest.onlyHostNoticesThatItsOldDiskLacksAChangeOfCustomers` is expected to fail.
