# After a failover and a forced recovery, a failed change of providers is committed in place of a later change of sealing

A model found it on real processes at 257e2a21. It is open, and a regression of [a fix](bug-earlier-lost-epoch-replaces-later.md). On release 0.3.0, both hosts stay `catching_up` instead.

- **Symptom.** The committer acknowledged a policy, and stopped before the append of the next. The other host took over and changed the sealing. After the recovery the network had the policy of the failed change, and the earlier sealing.
  Without the interrupted change it has the acknowledged policy and sealing.
- **Cause.** By the code, both commitments have one epoch, so `LoggedNetwork.isLaterRow` selects the one with the later customer edits. A change of sealing has none.
- **Attempts.** None. Before that fix the committer kept its own commitment, which is right here and wrong if the failed change is the committer's.
- **Workaround.** Check the policy and the sealing after a forced recovery, and set them again.
- **Test.** `LostFailoverTest.failedChangeDoesNotOutrankAChangeOfSealing`, expected to fail.
