# A replica that was down during `log replace` denied the new replicas.

A model found it while testing 72a28ff1. Two of three voters ran and elected no leader.

**Cause.** With a current disk it asked only its old voters for the newest configuration.

**Fix.** While it knows no leader, it also asks the replicas of its `federation.toml` and those that they report.

**Cost.** None measured.

**Test.** `ReplacementTest.replicaThatWasDownDuringAReplacementVotesWithTheNewOne`.
