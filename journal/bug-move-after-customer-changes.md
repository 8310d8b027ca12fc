# A `move` ends in `commitment_lost` after two changes of customers at the other host (open)

A model found it while testing the fixes of 0.4.0 on real processes. The other host goes on, and nothing is lost. Release 0.3.0 became `ready`, but dropped those changes, which was worse.

**Cause, by reading.** Each such change now commits an epoch, whose seed depends on the former neighbors of the epochs before it. `MoveFile.mergeChanges` fetches the commitment, but merges only the customers. No fix has been tried.

**Test:** `move_fails_after_customer_changes.py`.
