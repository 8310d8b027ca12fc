# Moving back to a host whose networks had left one after the other refilled the budget of the first.

A model found it, testing ff77d149. The network answered 6 to 8 more charged questions.

**Cause.** A move compares one checkpoint for the whole ledger. The charges of the remaining network kept it current, and that network's move carried it to
the new host, although the account of the first network was outdated.

**Fix.** A host that still runs a network marks the account of each departed network as lost, when it sees the departure or at its next start.
Its metrics omit that account. A network that returns is then `ledger_lost` even if it paid nothing elsewhere, and the host's start warns of the lost account.

**Cost.** Such a network needs `budget reset`. Speed was not measured.

**Test.** `MovedLedgerTest.chargesOfAnotherNetworkDoNotMakeADepartedAccountCurrent`.
