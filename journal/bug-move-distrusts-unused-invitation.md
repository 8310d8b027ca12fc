# A `move` turned enforcement off if the backup listed a standby that had never joined

A model found it on real processes at bdce6f3a. It was a regression of [a fix](bug-move-ignores-unreachable-old-standby.md).

- **Cause.** An unreachable host that the store had never seen counted as one of 0.3.0.
- **Fix.** The loss is [marked at the start](bug-restore-drops-mode-of-old-standby.md), and only if the log binds several hosts.
- **Cost.** None. A standby that joined after the backup still counts, since its version is unknown.
- **Test.** `MoveFileTest.standbyThatTheLogDoesNotBindLeavesTheSettingsCurrent`.
