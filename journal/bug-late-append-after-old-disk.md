# An append from before a restart on an old disk replaced a later acknowledged policy

It was a documented exception, which a model reproduced on 72a28ff1.

- **Symptom.** The kernel retransmitted the append of a killed process after the operator had set the old policy again. The network lost its commitment.
- **Cause.** Repeating the present policy left the epoch and the fence unchanged, so the append stayed valid.
- **Fix.** The first repetition after a committer's start commits an epoch, unless the log has had one or a takeover since. Its seed is derived, so backups stay valid.
- **Remains.** A change of customers alone, or of secrets, does not void the append. Only the log can, and a change of customers must not show there. An epoch at every start would cost a large host one commit for each network. A command that raises the fence would stop the mirrors of 0.3.0.
- **Cost.** One epoch for that repetition, which needs the log.
- **Test.** `FencingTest.committerOnAnOldDiskFencesThePendingChangeThatItsStandbyHolds`; `customerChangeFencesTheDelayedAppendOfARestartedCommitter` shows what remains.
