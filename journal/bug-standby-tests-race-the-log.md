# Two tests of standbys failed now and then, because they did not wait for an append

A model found them by repeating the prover's tests on loaded cores.

- **Cause.** The committer usually excludes a new standby, which it calls before that listens. `StandbyTestBase` could return before the log had that exclusion, so a copy of the disk was outdated in 1 of 200 runs.
  `LateLostCommitmentTest` read the policy before the lost commitment was appended again, when the log's earlier epoch still applies.
- **Fix.** The set-up waits for a merge on the committer's thread, and the second test for the epoch. No assertion has changed.
- **Failed attempt.** Waiting until the set has no plan: the committer can abandon a plan, which then stays.
- **Cost.** None in the product.
- **Tests.** `MovedStandbyTest` and `LateLostCommitmentTest.lostCommitmentReturnsIfNoChangeHasFollowed`, which each passed 200 times in a row.
