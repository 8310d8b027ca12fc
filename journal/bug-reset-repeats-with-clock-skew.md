# After a reset on a host whose clock was ahead, each lost disk refilled the budget

A model found it, testing 72a28ff1.

- **Symptom.** 12 charges at a host whose share was 4.
- **Cause.** A lost ledger took any reset whose time was after the local time of the loss.
- **Fix.** It compares no clocks. It ignores the resets in its store, and those that arrive before it has heard every other host, unless the operator made them at this host.
- **Cost.** While a third host is down, a reset at another host does not end `ledger_lost`.
- **Test.** `ShareChangeTest.resetFromAClockThatIsAheadIsNotRepeatedAfterALoss`.
