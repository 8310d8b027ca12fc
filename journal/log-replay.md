# Replay after a restart of all replicas

**Problem.** After a power loss of all replicas, the log served only 19 s after their restart ([promise-check.md](promise-check.md#run-5-on-2d6c93d)).
Each new leader went silent for 3 to 6 s and was replaced. The wrong guesses were the missing optimizing compiler, and the work for reconnecting clients.

**Cause.** Raft stores no commit index, so a restarted replica applies nothing until a leader has committed an entry. That leader then applies all entries
since its snapshot in one task, and sends no heartbeat meanwhile. For each entry it built a directory and hashed it, which takes time linear in the
listed ASNs. After 1.5 s the followers, which had not yet learned the commit index, elected the next leader. So the three replicas replayed one after another.
On one machine, with 975 entries, thread dumps showed each leader in turn in `StateHasher` or `DirectoryEditor.build`.

**Options.** Only the last was built.

| Option | Judgement |
|---|---|
| A longer heartbeat timeout | It slows every failover, and the replay grows with the directory |
| More frequent snapshots | Each rewrites the whole directory on the Raft thread |
| Replay before the election | The log's tail may be uncommitted, so it needs a way back |
| Apply on another thread | It keeps the leader but not the time, and snapshots, queries and changes of voters must then wait for that thread |
| One directory for the whole replay | The replay takes time linear in its entries' bytes. No format or recovery rule changes |

A query, a snapshot and a changed replica list end the batch early. The last was found by reading, after the first version: the leader would have compared an old list with newer voters, and could
have undone a replacement. A replica has no digest for the heights inside a replay, as after a snapshot.

**Measurements.** Three replicas on one machine got SIGKILL, lost their markers, and restarted on one core each, which other builds shared. The times run from the start of the
processes to a client's first sync. The builds alternated; the old one is 6cfa418. About 3 s of each time are the JVM's start and the recovery.

| Log | Before, s | Leaders | After, s | Leaders |
|---|---|---|---|---|
| The promise check's, under its load: 20,008 ASNs, about 1,800 entries | 8.2, 8.8, 8.4 | 3, 3, 4 | 5.0, 4.4, 4.2 | 1, 1, 1 |
| 80,000 ASNs, 40,000 members, 8,000 entries of one commitment | 28.4, 27.5, 22.5 | 4, 4, 3 | 7.5, 7.8, 6.6 | 1, 1, 1 |
| The same with 300 entries of 1,024 commitments, 44 MiB | 10.9, 10.4, 9.8 | 4, 3, 3 | 10.2, 8.9, 8.6 | 2, 2, 3 |

The last two rows are near the limits at which a snapshot is taken. **Left:** near the limit in bytes, a cold replay on one core still outlasts the heartbeat timeout.
`ReplayTest` counts the directories that each replica builds after all three reboot.
