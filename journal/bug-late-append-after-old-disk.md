# An append from before a restart on an old disk replaced a later acknowledged policy

It was a documented exception, which a model reproduced on 72a28ff1.

- **Symptom.** The kernel retransmitted the append of a killed process after the operator had set the old policy again. The network lost its commitment.
- **Cause.** Repeating the present policy left the epoch and the fence unchanged, so the append stayed valid.
- **Fix.** A committer with a standby [raises the fence at every start](in-sync-set.md), before any change. A network's only host commits an epoch for its first repetition.
  If the append lands after it has changed customers or secrets, it commits its own policy again at once.
- **Remains.** On an only host, the failed policy is then in the log for a moment, and its sealed answers can be used. A late change of secrets leaves that host `secrets_outdated`.
- **Why.** The append cites the epoch or the sequence number, the fence and the key. An only host cannot raise the fence: a takeover needs a second host, and a binding must come from the host that it names.
  A new command would stop the mirrors of 0.3.0. An epoch for the change would date it, and one at every start would void every verifier's cached answers for all networks of the host.
- **Tried.** An epoch at every start of an only host made the log reject the append. A restart then no longer keeps the epoch, and 10 other cases failed in the four test classes that were run.
  It also leaves a late change of secrets valid. Raising the sequence number at every start would outdate every backup.
- **Considered.** A replica cannot drop the old process's requests, because the new process may use another replica. The leader could, if each append named its sender's start; that changes the log's protocol, and replicas of 0.3.0 would not check it.
- **Cost.** Two log commands for each network with a standby at a committer's start; one epoch for an only host's first repetition.
- **Test.** `FencingTest.customerChangeFencesTheDelayedAppendOfARestartedCommitter` and `LateAppendTest`, whose `logRejectsTheAppendAfterAChangeOfCustomers` shows what remains.
