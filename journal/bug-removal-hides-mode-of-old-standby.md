# A move silently dropped the enforcement mode of a standby of 0.3.0 that had removed the lost committer

A model found it on real processes at f51ce13c. It was a regression of [a fix](bug-move-distrusts-unused-invitation.md).

- **Symptom.** The standby ran `standby remove`, acknowledged `report_only` and was lost. After a move from the committer's backup, the new host enforced without a warning.
- **Cause.** The settings counted as lost only if the log bound several hosts. It bound one: that standby.
- **Fix.** They also do if the backup lists several hosts and its secrets are outdated, as they are after any removal. A backup whose host had seen all others run 0.4.0 is still trusted.
- **Remains.** [A backup from before `standby add`](bug-removal-hides-standby-added-after-backup.md) is still trusted.
- **Cost.** A backup with an unused invitation only reports, with a warning, if any secret has changed since.
- **Test.** `MoveFileTest.removalOfTheBackupsHostDoesNotHideAHostOfVersion030`.
