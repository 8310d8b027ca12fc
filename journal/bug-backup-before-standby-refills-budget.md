# A backup from before `standby add` refilled what the standby had paid.

- **Found** by a model, testing afcdde39. After the loss of both hosts, `restore` and `rotate all`, a limit of 8 charges paid 12.
- **Cause:** The restored ledger had the whole share, so the removal of a host that only the log knew changed nothing.
- **Fix:** A host that starts with outdated secrets reduces its share to the number of hosts in the log. Their removal then counts their shares as spent. A checkpoint at each change of the share was considered, but a disk lost before the standby had its copy would then need a reset.
- **Cost:** None known. A standby that was both added and removed after the backup is still not counted.
- **Test:** `ReplacedHostShareTest.aDiskFromBeforeAStandbyCountsItsShareAsSpent` and `ForgottenChargeTest.revocationOnADiskFromBeforeTheStandbyCountsItsShareAsSpent`.
