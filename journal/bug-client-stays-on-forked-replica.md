# A host stayed on a replica that led alone from an old image, although the majority had the log

A model found it by reading 863cd0c4, while trying to narrow [that fork](bug-old-disk-single-voter.md), and reproduced it in a test. Release 0.3.0 has the same code.

- **Symptom.** The client reported a fork at every sync for as long as that replica ran, and sent its appends there. The message advises a restart, after which the host can accept the forked log.
- **Cause.** The client changed replicas only if one was unavailable or its snapshot was contradicted.
- **Fix.** It also changes after a reply that does not extend what it has read. That sync still fails and reports the fork.
- **Cost.** After a forced recovery, a host that awaits its restart asks all replicas in turn.
- **Test.** `ReplacementTest.clientThatHasReadMoreLeavesAReplicaThatLeadsAlone`.
