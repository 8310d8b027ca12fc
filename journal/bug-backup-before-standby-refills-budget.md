# A backup from before `standby add` refilled what the standby had paid.

- **Found** by a model, testing afcdde39. After the loss of both hosts, `restore` and `rotate all`, a limit of 8 charges paid 12.
- **Cause:** The restored ledger had the whole share, so the removal of a host that only the log knew changed nothing.
- **Fix:** A host that starts with outdated secrets reduces its share to the number of hosts in the log. Their removal then counts their shares as spent. Each removal also takes a checkpoint, so a backup from before a standby that was added and removed is lost.
  A host that was down during the removal learns of it from another's copy of its ledger. A checkpoint at each addition was rejected, because a disk lost before the standby had its copy would then need a reset.
- **Cost:** One append for each removal and remaining host.
- **Test:** `ReplacedHostShareTest.aDiskFromBeforeAStandbyCountsItsShareAsSpent`, `ForgottenChargeTest` and `ShareChangeTest.oldDiskLearnsFromItsCopyOfAHostThatWasAddedAndRemoved`.
