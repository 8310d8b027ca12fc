# After a `move`, a failed second fetch of the enforcement settings suspended the mode that the operator had just set

A model found it on real processes. It was never released.

- **Symptom.** A standby of 0.3.0 could not dial the moved host, so `status` asked for `enforcement mode`. Seconds after that command was acknowledged, the settings were lost again, and the node only reported.
- **Cause.** The [second fetch](bug-move-drops-old-standby-settings.md) runs beside requests, and its timeout marked the settings as lost whatever had happened since.
- **Fix.** A move does not repeat a loss that the operator has accepted [since its end](bug-early-mode-hides-failed-fetch.md).
- **Cost.** None.
- **Test.** `MoveFileTest.failedSecondFetchKeepsAModeThatTheOperatorHasSet`.
