# `log replace` removed a running replica before a dead one, and lost the majority.

A model found it while testing 72a28ff1. Both lists had a running majority, yet the log stopped with two of four voters.

**Cause.** The leader removed the first surplus voter without checking who ran.

**Fix.** It removes replicas that are down first and itself last, and only while a majority of the remaining voters runs. The first
version asked the leader too over the network, which fails behind NAT.

**Cost.** None measured.

**Test.** `ReplacementTest.replicaThatIsDownIsRemovedBeforeARunningOne` and `removalWaitsUntilAMajorityOfTheRemainingVotersRuns`.
