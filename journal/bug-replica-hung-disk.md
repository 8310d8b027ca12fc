# One replica's hung disk blocked `log status` without end, and appends for 10 to 20 s.

A model found it while testing 72a28ff1. A paused process cost only 2 s.

**Cause.** The network thread kept sending progress frames while the Raft thread was blocked, so no client's timeout expired.

**Fix.** Every request fails once the Raft thread has spent 2 s in one task, by which time the others have replaced that replica anyway. It then also
drops the entries that the leader repeats. A status request has a deadline of 15 s, for replicas of 0.3.0.

**Cost.** A replica also refuses requests during a snapshot or replay of over 2 s; clients retry.

**Test.** `DiskFailureTest.requestsToAReplicaWithAHungDiskFailWhileTheDiskStillHangs`.
