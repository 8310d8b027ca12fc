# A `move` silently dropped the enforcement mode of a standby of 0.3.0 that it could not reach

A model found it on real processes at 863cd0c4.

- **Symptom.** The standby had acknowledged `report_only`. After the move was ended with `policy set`, or restarted during its final fetch, the new host enforced without a warning.
- **Cause.** A failed call only logged a warning. That suffices for a host of 0.4.0, whose changes the log numbers, but not for one of 0.3.0.
- **Fix.** A move [starts with lost settings](bug-restore-drops-mode-of-old-standby.md), unless the store has seen all hosts of the network upgraded. The mark outlasts a restart, and a successful final fetch clears it.
- **Failed attempt.** Marking the loss at each failed call [suspended an acknowledged mode](bug-move-end-suspends-mode.md), and [distrusted an unused invitation](bug-move-distrusts-unused-invitation.md).
- **Cost.** Such a move only reports until `enforcement mode`, even if nothing had changed.
- **Test.** `MoveFileTest.unreachableHostMakesTheSettingsLostUnlessItIsUpgraded`.
