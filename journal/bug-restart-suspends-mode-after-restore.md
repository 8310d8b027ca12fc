# A restart suspends an acknowledged `enforcement mode` on a restored host that is `catching_up`

A model found it on real processes at f51ce13c. It is open, and a cost of [a fix](bug-restore-drops-mode-of-old-standby.md).

- **Symptom.** The backup was taken beside a standby of 0.3.0. After `enforcement mode enforce` and a restart, the node only reports, and `status` warns.
- **Cause.** Each start marks the settings as lost while the network counts as restored. The operator's acceptance is only in memory.
- **Attempts.** None. A fix must store the acceptance and void it at the next restore; a mistake there would lose a `report_only` unnoticed.
- **Workaround.** Run `enforcement mode` again.
- **Test.** `MoveFileTest.restartDoesNotSuspendAModeOnARestoredHost`, expected to fail.
