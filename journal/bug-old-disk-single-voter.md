# An old disk from a time with one voter made a second leader.

A model found it while testing 72a28ff1. After a growth from one replica to three, the first started from an earlier copy, led by itself and
acknowledged a revocation that the majority never got.

**Cause.** The recovery rule waits for all voters of the newest log that it has seen. The old disk named only itself.

**Fix.** That rule now also needs answers with a log from a majority of the replicas in `federation.toml`. Requiring all of them would stop a rebooted
group whose file still lists one replaced replica.

**Open: the file is as old as the disk.** No change to the replica can fix that. Take a federation that has always had one replica, and reboot its machine: the log must resume.
Now take one that has grown to three, restore that same machine's image from before the growth, and delay the other replicas' packets. The replica's key, disk and file are equal in both runs, the
marker of a current disk is gone in both, and it receives the same messages. So it resumes in both after the same time, and acknowledges the append of a client whose file is equally old.
A longer wait only moves that time. Only a log of one replica that never resumes without its operator would avoid it, and then the operator decides from the same files.

**Narrowed.** A running host that has read more than that replica has [moves on to another](bug-client-stays-on-forked-replica.md) at its next sync. An append before that sync, and a process that starts and picks that replica, still use the fork.

**Not done.** The other replicas could present the signed list of replicas, and clients with a current file could ask a second replica before they trust one. Each needs a new message or a further round trip
for every client, and neither covers the run above. The manual instead says to replace the first replica in a growth. Its old image then has a key that no current file lists.

**Cost.** After a majority reboots, a replica whose file lists mostly removed replicas waits until it gets the current file or the others have a
leader.

**Test.** `ReplacementTest.oldDiskFromTheTimeOfOneVoterWaitsForTheListedReplicas`; `.oldDiskWithAnEquallyOldFederationFileDoesNotLeadAlone` is expected to fail.
