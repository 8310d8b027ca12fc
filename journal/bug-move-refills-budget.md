# After a `move`, an old backup refilled the privacy budget

Several models found it independently, testing 72a28ff1.

- **Symptom.** A backup, 8 charges, `move`, a lost disk, `restore` and `move` allowed 8 more charges.
- **Cause.** The new host key had checkpoint 0 in the log until its first charge, so any ledger passed the next move.
- **Fix.** The log entry that binds the new host also gives it the highest checkpoint of the former ones. A first fix appended that separately, and a disk lost in between still let an old ledger pass.
  A charge of a former host before that entry makes the account lost. The ledger must be as new as the checkpoint of the host whose slot its ledger records, or else the highest of the network's hosts; it was the committer's, which let a standby's old ledger pass. A network that returns to a former host without a backup is `ledger_lost` there.
- **Cost.** One more command for each move. A move that 0.3.0 made has no checkpoint until the new host's first charge.
- **Test.** `MovedLedgerTest`, `ForgottenChargeTest` and `MovedStandbyTest`.
