# A host with an empty disk waited for ever if its `rejoin.json` named only removed hosts

A model found it by reading 72a28ff1, and reproduced it in a test.

- **Symptom.** The host kept calling a removed partner, while the partner that had replaced it could not connect.
- **Cause.** It opened its listener only once it had a store, and the log does not hold the addresses between hosts.
- **Fix.** If the file's partners do not send all networks, it listens. It accepts the hosts that the log binds to its networks, reads their addresses from their copies, and fetches from them. It stops once it has each network that the log shows as shared.
- **Remains.** A standby that has never started is not bound, and so cannot read the log. If its invitation names only removed hosts, run `standby remove` and `standby add`.
- **Cost.** None if a partner in the file replies. Otherwise the host is `ledger_lost`, because only the removed hosts had a copy of its ledger.
- **Test.** `LockoutTest.emptyDiskFindsAHostThatWasAddedInItsAbsence`.
