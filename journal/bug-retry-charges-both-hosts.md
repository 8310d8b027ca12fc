# A question that was repeated at the standby cost a charge at each host

A model found it, testing 863cd0c4; 0.3.0 has it too. The first of two hosts stalled for 200 ms at each question without a token, and 3 charged subjects cost 24 guesses in place of 12.

**Cause.** A verifier asks the standby after 30 ms of silence, and each host charges by its own ledger. The later merge of the ledgers refunded nothing.

**Fix.** When the ledger of a host in a lower slot shows that it has paid for the same subject, a host returns its own charge, less what may have refilled since. The lowest slot never does, so one charge stays.
A ledger also lists merged guesses, whose times are shifted, so a host marks those that it has paid itself, in the commit of the charge. The marks therefore outlast a restart. The verifier cannot avoid the retry: it does not know whether the first host got the question, and waiting would miss the deadline.

**Result.** In one run, the same 3 subjects cost 12 guesses.

**Limits.** Both charges count until the ledgers are exchanged. They stay if either host runs 0.3.0, or if its share changes before that exchange. That only closes the budget earlier.
[Disclosures](bug-disclosure-counts-at-each-host.md) are not refunded. The first version [refunded too early](bug-refund-before-checkpoint.md), and kept its marks only in memory.

**Cost.** One more entry of 21 bytes in a ledger and its copies for each charge that has not refilled. It uses two spare fields of an existing type, which 0.3.0 ignores (by reading). Speed: not measured.

**Tests.** `SharedBudgetTest`: `questionThatBothHostsAnswerCostsOneCharge`, `restartBeforeTheExchangeKeepsTheRefund`, `mergedCopyOfAChargeRefundsNothing`, `inheritedChargeIsNotRefunded` and `chargeThatWasResetOrHasRefilledIsNotRefunded`.
