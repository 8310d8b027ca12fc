# After a forced recovery, a takeover voids the repetition of an acknowledged policy, and keeps later customers

A model found it by reading the code, and reproduced it with hosts in one test process. It is open.

- **Symptom.** The standby took over, acknowledged new providers, and then new customers while the first host was down. After the recovery the first host repeated the epoch, and was lost before the append.
  The standby was `ready` with the providers from before the lost epoch and the latest customers, and kept them after `standby remove`. Without the later customers it keeps the acknowledged providers.
- **Cause.** `LoggedNetwork.findRepetition` requires a root that the store records as logged, or edits equal to the store's. The repetition has a new root, and the standby has later edits, so it passes for an unacknowledged change.
- **Attempts.** None. [An earlier fix](bug-restart-voids-repetition.md) covers only the committer's restart.
- **Workaround.** Check the policy after a forced recovery, and set it again.
- **Test.** `UnreachableHostLossTest.takeoverKeepsTheRepeatedProvidersBesideLaterCustomers`, expected to fail.
