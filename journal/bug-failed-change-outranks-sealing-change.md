# After a failover and a forced recovery, a failed change of providers is committed in place of a later change of sealing

A model suspected it while testing with separate processes, and it shows with hosts in one test process. It is open.

- **Symptom.** The committer acknowledged a policy, and stopped before the append of the next. The other host took over and changed the sealing. After the recovery the network had the providers of the failed change.
  Without the interrupted change it has the acknowledged policy and sealing.
- **Cause.** By the code, both commitments have one epoch, so `LoggedNetwork.isLaterRow` selects the one with the later customer edits. A change of sealing has none.
- **Attempts.** None. That rule is part of [an earlier fix](bug-earlier-lost-epoch-replaces-later.md).
- **Workaround.** Check the policy and the sealing after a forced recovery, and set them again.
- **Test.** `LostFailoverTest.failedChangeDoesNotOutrankAChangeOfSealing`, expected to fail.
