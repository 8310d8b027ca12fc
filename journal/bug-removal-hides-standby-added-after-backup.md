# A move from a backup taken before `standby add` silently drops the mode of a standby of 0.3.0 that had removed the backup's host

A model found it by reading the code, and reproduced it with hosts in one test process. Another showed it on real processes at 257e2a21, with a standby of 0.3.0. It is open.

- **Symptom.** The standby removed the lost committer, saved `report_only` and was lost too. After a move from the backup and `rotate all`, the new host had neither that mode nor settings marked as lost.
  A backup that lists the standby marks them as lost.
- **Cause.** `SettingsCoordinator.mayHaveLegacyPartner` requires several hosts in the log or in the backup. Each lists one, and the log shows no enforcement change of a host of 0.3.0.
- **Attempts.** None. [An earlier fix](bug-removal-hides-mode-of-old-standby.md) covers only a backup that lists the standby.
- **Workaround.** Back up again after a standby has joined, and check `enforcement show` after a move.
- **Test.** `UnreachableHostLossTest.backupFromBeforeStandbyAddDoesNotHideTheModeOfAnOlderHost`, expected to fail. Its standby runs 0.4.0, and saves the mode while stopped, so that the log shows nothing of it.
