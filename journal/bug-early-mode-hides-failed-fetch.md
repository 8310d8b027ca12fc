# An `enforcement mode` during a `move` hid the failure of the final fetch, so a later mode of a standby of 0.3.0 was silently lost

A model found it on real processes. It was never released.

- **Symptom.** The operator set `enforce` at the new host while the move was `catching_up`. The standby of 0.3.0, which could not dial that host, later acknowledged `report_only`. After the move the node enforced, and `status` had no warning.
- **Cause.** An [accepted loss](bug-late-fetch-undoes-mode.md) lasted as long as the process, so it also covered what the former hosts took afterwards.
- **Fix.** The end of a move clears the accepted losses, before the final fetch.
- **Cost.** If that fetch fails, an operator who has set the mode during the move must set it again. The node only reports until then.
- **Test.** `MoveFileTest.modeFromBeforeTheEndOfTheMoveDoesNotHideAFailedSecondFetch`.
