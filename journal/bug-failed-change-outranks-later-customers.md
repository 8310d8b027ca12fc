# After a failover and a forced recovery, a failed change of providers is committed although a change of customers followed it

A model found it on real processes at 257e2a21. It is open. On release 0.3.0, both hosts stay `catching_up` instead.

- **Symptom.** The committer acknowledged a policy, and stopped before the append of the next. Its standby took over and changed only the customers. After the recovery the network had the providers of the failed change, and the last customers.
  Without the interrupted change it has the last acknowledged policy.
- **Cause.** By the code, the failed change passes for a lost commitment. `LoggedNetwork.isLaterRow` compares only the commitments' epochs and edits, and a change of customers alone is in no commitment.
- **Failed attempt.** [Ordering lost commitments by their fences](bug-failed-change-outranks-sealing-change.md) passed this case on real processes, but lost an acknowledged policy after two forced recoveries.
- **Workaround.** Check the policy after a forced recovery, and set it again.
- **Test.** `LostFailoverTest.failedChangeDoesNotOutrankLaterCustomers`, expected to fail.
