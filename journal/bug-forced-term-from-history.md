# A forced recovery from `history.log` alone could be replaced by a stale replica's log.

A model found it while testing the fix in [bug-forced-recovery-history.md](bug-forced-recovery-history.md), which caused it; no release has it. After a
second forced recovery, all replicas adopted the log of one that lacked an acknowledged listing.

**Cause.** With an unreadable `raft.wal` the command added its random increase to term 0, as the first recovery had. The stale log often had the higher term.

**Fix.** The history stores no terms, but each forced recovery raises the revision of the replica list. A recovery that continues from the history starts
above 5,000,000 terms for each revision, which bounds every earlier term.

**Cost.** A term has 31 bits, so after about 425 revisions such a recovery is refused. No format changes.

**Test.** `DiskFailureTest.forcedRecoveryFromTheHistoryAloneSupersedesTheLogOfAnEarlierOne`.
