# A standby was refunded for a charge that the other host could still lose to an old disk

A model found it, testing ad56b0ff; no release has it. The first host was cut off from the log and stalled, its standby answered, and the first host then restarted on an older disk. Three answered subjects cost at most one charge. A failed disk at the first host had the same effect.

**Cause.** A ledger's copy [marked a charge](bug-retry-charges-both-hosts.md) at once. Until the log has the charge's checkpoint, an older ledger still counts as current.

**Fix.** A copy omits the subjects and marks of pending charges, and all marks while a restarted host's ledger is ahead of the log. The marks in an imported backup are ignored.

**Left** (by reading). A host that crashes between writing a charge and numbering its checkpoint treats it as covered after the restart. It then answers that subject for free in any case, which is the threat model's one unpaid charge for each restart.

**Failed attempts.** With only the marks omitted, 9 of 8 charged subjects were still answered: as in 0.3.0, the pending subject reached the standby as a free one.
Writing the mark only after the checkpoint left an entry that no checkpoint covers, so damage to it went unnoticed. `LedgerTest` caught that.

**Cost.** One more copy of the ledger goes to each partner after a charge. Not measured.

**Tests.** `SharedBudgetTest`: `chargeIsRefundedOnlyOnceTheLogHasTheOtherHostsCheckpoint` and `pendingChargeDoesNotMakeItsSubjectFreeAtTheOtherHost`.
