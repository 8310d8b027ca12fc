# Three running replicas of five never committed again if one had a backlog of 13 MB on a link of 10 Mbit/s.

A model found it while testing 0.5.0. No command succeeded in 129 s, and the term rose by about 30.

**Cause.** A request held at least 33 entries of any size, and heartbeats waited behind it. The leader stepped down after 1.5 s, the other current
replica won, and the request arrived with an old term. A follower that fetched a snapshot's ciphertexts or blocks did not answer either.

**Fix.** [Transfers have their own connection](log-transfers.md), and both sides exchange heartbeats meanwhile. With the same processes and links, a
command succeeded 22 and 15 s after the lagging replica's start, in two runs on a busy machine; the transfer alone needs 10 s.

**Test.** `BACKLOG` and `SNAPSHOT_BACKLOG` in `SlowResourcesTest`. Before the fix, the first never committed with five replicas, and the second raised
the term from 2 to 5. `BACKLOG` with three replicas passed before too.
