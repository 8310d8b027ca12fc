# An old disk or backup of a network's only host drops changes of customers, unnoticed

A model had documented it as a limit, and it is still open.

- **Cause.** Only that disk records the change.
- **Why no fix exists.** Take two runs that copy the disk and later start from the copy. Only one changes a customer in between. The log must not show the change, so it is the same in both,
  and so are the disk and everything else that the host can read. The host therefore acts alike in both: if it decides routes after the plain restart, it decides them from the old list in the other run.
  The ways out are a second disk, which is a standby; the operator's confirmation at every start; or a log entry at a fixed rate that hides a digest, with each change waiting for the next.
  For the 20 s of a change's timeout, that is 4,320 entries a day from each host, in a command that 0.3.0 cannot replay.
- **Narrowed.** The seed of an automatic epoch [depends on the customers](bug-backup-outdated-by-recommit.md), so a copy that lacks the change opens no later epoch, and is `commitment_lost`. A sealing network has one within 7 days.
  `restore --replace` keeps the later changes of the store that it replaces. With a standby, every acknowledged change is on all hosts of the [in-sync set](in-sync-set.md).
  The limit then applies to a change that was reported as not replicated, and to an old disk or [a committer's backup](bug-restored-committer-stays-behind.md) that starts while no host with the change is reachable.
- **Rejected.** Distrusting the customers after every restore would stop the verdicts of every host that is recovered as the manual says, until the operator repeats a list that the backup has.
- **Test.** `LostStateTest.onlyHostNoticesThatItsOldDiskLacksAChangeOfCustomers` is expected to fail.
