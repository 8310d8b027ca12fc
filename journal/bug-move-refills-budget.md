# After a `move`, an old backup refilled the privacy budget

Several models found it independently, testing 72a28ff1.

- **Symptom.** A backup, 8 charges, `move`, a lost disk, `restore` and `move` allowed 8 more charges.
- **Cause.** The new host key had checkpoint 0 in the log until its first charge, so any ledger passed the next move.
- **Fix.** A moved host appends the checkpoint that it took over. That is the one of the host whose slot its ledger records, or else the highest of the network's hosts; it was the committer's, which let a standby's old ledger pass. A network that returns to a former host with `move --as` is `ledger_lost` there.
- **Cost.** One append for each move. A disk that is lost between the move's two appends is still not detected.
- **Test.** `MovedLedgerTest` and `MovedStandbyTest`.
