# A `move` ended in `commitment_lost` after two changes of customers at the other host

A model found it while testing the fixes of 0.4.0 on real processes. Release 0.3.0 became `ready`, but dropped those changes.

- **Cause.** Each such change committed an epoch, and the move fetched only the customers.
- **Fix.** The change [keeps the epoch](bug-epoch-dates-customer-change.md). The moving host also merges the other hosts' whole copies, so it gets any commitment that it lacks.
- **Cost.** None.
- **Test.** `MoveDataLossTest.moveKeepsTheChangesThatWereMadeWhileItsHostWasStopped`.
