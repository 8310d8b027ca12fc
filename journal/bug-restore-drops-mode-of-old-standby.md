# `move --as`, or `restore` and `standby remove`, silently dropped the enforcement mode of a standby of 0.3.0

A model found it on real processes at bdce6f3a.

- **Symptom.** The standby had acknowledged `report_only` after the committer's backup. The new host enforced without a warning.
- **Cause.** The log shows no change of a host of 0.3.0. Only a whole `move` allowed for that, in calls that need the replaced host key.
- **Fix.** A restored or moving network starts with lost settings if the log binds several hosts and its store has not seen them all upgraded. A host of 0.4.0, a move's final fetch or `enforcement mode` ends that.
- **Cost.** A host that is restored beside a running one of 0.3.0 only reports until `enforcement mode` or that host's upgrade. A whole `move` does until its final fetch. A restart while it is `catching_up` marks the loss again.
- **Tests.** `MoveFileTest.unreachableHostMakesTheSettingsLostUnlessItIsUpgraded` and `.restoreMakesTheSettingsLostUnlessTheStandbyIsUpgraded`.
