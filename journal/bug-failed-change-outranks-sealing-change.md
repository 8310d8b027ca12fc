# After a failover and a forced recovery, a failed change of providers is committed in place of a later change of sealing

A model found it on real processes at 257e2a21. It is open, and a regression of [a fix](bug-earlier-lost-epoch-replaces-later.md). On release 0.3.0, both hosts stay `catching_up` instead.

- **Symptom.** The committer acknowledged a policy, and stopped before the append of the next. The other host took over and changed the sealing. After the recovery the network had the policy of the failed change, and the earlier sealing.
  Without the interrupted change it has the acknowledged policy and sealing.
- **Cause.** By the code, both commitments have one epoch, so `LoggedNetwork.isLaterRow` selects the one with the later customer edits. A change of sealing has none.
- **Failed attempt.** Lost commitments were ordered by the fence under which each was saved, before their epochs and edits. A voided `pendingFence` kept that fence as a negative number.
  The three cases of `LostFailoverTest` passed once each on real processes, and the class in four of five runs. No test of the prover that has to pass failed.
  But a forced recovery lowers the fence, so a later commitment can have a lower one. In a new test, the standby stored a lost epoch under a high fence, and stayed down.
  The committer acknowledged other providers after the recovery, and a second recovery lost those too. The earlier providers then returned; without the attempt the later ones stay.
  Such an order needs the log's generation beside the fence, and a commitment without customer edits does not record its own.
- **Why the earlier fix stays.** The bug that it ends has the same effect and a simpler trigger. Before that fix the committer kept its own commitment, which is right here and wrong if the failed change is the committer's.
- **Workaround.** Check the policy and the sealing after a forced recovery, and set them again.
- **Test.** `LostFailoverTest.failedChangeDoesNotOutrankAChangeOfSealing`, expected to fail.
