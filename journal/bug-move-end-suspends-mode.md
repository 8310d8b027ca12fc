# The end of a move suspended an acknowledged `enforcement mode` if a standby of 0.3.0 was lost

A model found it on real processes at bdce6f3a. It was a regression of [a fix](bug-move-ignores-unreachable-old-standby.md).

- **Symptom.** The operator ran `enforcement mode enforce` and then `policy set`. The node then rejected no route.
- **Cause.** The final fetch marked a new loss for the unreachable host.
- **Fix.** The loss is [marked at the start](bug-restore-drops-mode-of-old-standby.md). A failed call keeps it, and starts none. A host that replies but cannot send its settings still does.
- **Cost.** A mode that a cut-off standby of 0.3.0 takes after the operator's one on the new host is lost unnoticed. The new host cannot tell that standby from a lost one, so the only alternative is this bug. `MoveFileTest.laterModeOfAnUnreachableHost…` shows it.
- **Test.** `MoveFileTest.unreachableHostDoesNotSuspendAModeFromBeforeTheEndOfTheMove`.
