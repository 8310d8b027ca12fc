# A slow disk at the leader made hosts stale, and the healthy replicas never took over.

A model found it while testing 0.5.0, with syncs of 1.2 s and 5 changes a second. Hosts had no sync for up to 52 s, and about 40% of the changes failed.

**Cause.** A read waits behind several syncs on the leader's Raft thread, and was discarded after 2 s. Each sync stayed under the heartbeat timeout.

**Fix.** A replica reports a median sync time over 250 ms in its status. A leader with over 500 ms sends no requests for 5 s, if the followers without a
fault are a majority by themselves, and they elect one of their own. Without such a majority it stays, and its reads now wait up to 10 s. In the same
set-up no verdict was stale, none of 443 changes failed, and the oldest sync was 8 s old.

| Rejected | Why |
|---|---|
| MicroRaft's leadership transfer | It needs a message that 0.5.0 cannot decode, and gives up if the last entry is not committed within 1.5 s |
| Handing over when reads fail | Slow links and overload fail reads too, and the leadership would circle among equal replicas |
| Syncing on another thread | MicroRaft counts an entry as durable when `flush` returns |
| A follower that waits 10 s for the leader's index too | With three slow disks it delayed the move to the leader: the oldest sync was 55 s old, against 33 and 38 s |
| The sync time in the status | Members read it, and its changes would date private writes |

**Cost.** A handover stops the log as a crash of the leader does, for about 2 s.

**Still open:** slow disks at all three replicas, under the same load. One run each.

| Each sync | 0.5.0 | Now |
|---|---|---|
| 0.7 s | 23 of 77 verdicts stale; 196 of 376 changes failed | None stale; none failed; the oldest sync was 22 s old |
| 1.2 s | 58 of 78 stale; all changes failed | 5 of 79 stale; 48 of 399 failed. Two syncs in a row exceed the heartbeat timeout |

`log/slow_disks_fail_changes.py` shows the second row: in one run, 7 of 77 verdicts were stale and 96 of 396 changes failed. With the same rate of changes from only three networks, none of 450 failed.

**Test.** `SLOW_LEADER_DISK` and `readAtALeaderWithoutSuccessorOutlastsASlowSync` in `SlowResourcesTest`, and `LeaderHandoverTest`.
