# An old disk from a time with one voter made a second leader.

A model found it while testing 72a28ff1. After a growth from one replica to three, the first started from an earlier copy, led by itself and
acknowledged a revocation that the majority never got.

**Cause.** The recovery rule waits for all voters of the newest log that it has seen. The old disk named only itself.

**Fix.** That rule now also needs answers with a log from a majority of the replicas in `federation.toml`. Requiring all of them would stop a rebooted
group whose file still lists one replaced replica. If the file is as old as the disk, the replica knows no other key and still decides alone.

**Cost.** After a majority reboots, a replica whose file lists mostly removed replicas waits until it gets the current file or the others have a
leader.

**Test.** `ReplacementTest.oldDiskFromTheTimeOfOneVoterWaitsForTheListedReplicas`.
