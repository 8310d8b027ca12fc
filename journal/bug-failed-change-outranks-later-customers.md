# After a failover and a forced recovery, a failed change of providers is committed although a change of customers followed it

A model suspected it while testing with separate processes, and it shows with hosts in one test process. It is open.

- **Symptom.** The committer acknowledged a policy, and stopped before the append of the next. Its standby took over and changed only the customers. After the recovery the network had the providers of the failed change.
  Without the interrupted change it has the last acknowledged policy.
- **Cause.** By the code, the failed change passes for a lost commitment. `LoggedNetwork.isLaterRow` compares only the commitments' epochs and edits, and a change of customers alone is in no commitment.
- **Attempts.** None.
- **Workaround.** Check the policy after a forced recovery, and set it again.
- **Test.** `LostFailoverTest.failedChangeDoesNotOutrankLaterCustomers`, expected to fail.
