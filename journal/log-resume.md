# Resuming the log without all replicas

**Problem.** After a majority rebooted, the replicas waited for all voters ([log-recovery](log-recovery.md)). With one machine lost for good, 4 of 5 ran on
identical logs and elected nobody, every verdict became `stale_log`, and the remedy was a forced recovery.

**The rule.** An acknowledged entry is on 3 of 5. Any 4 readable disks include two of those, so one is not old. The count is half the voters plus two, rounded
down. For an even count that is one more than the intersection needs,
because the newest log may hold an uncommitted change of the voters.

**The first idea was unsafe:** adopt the newest log of the four. R acknowledges e to the leader and returns with an old disk. It recovers from three that lack e,
while the leader is unreachable. Then one of those acknowledges e, and it is committed on two disks. This is the schedule that rejected option 3 in 0.1.0.

| Remedy | Result |
|---|---|
| Adopt the log in a higher term | Does not stop the others from acknowledging |
| Wait until the absent leader must have stepped down | Depends on clocks, and fails for a paused leader |
| Drop the leader's messages, by a flag in memory | A restart with a current disk forgets it |
| Raise the others' terms with the second round of probes | Chosen. An active replica stores the term. A recovering one reports it and starts in it, and recovers anew if it restarts |

MicroRaft has no call for that, so the replica hands itself a vote request that no log can win. It never raises itself to the term of a forced recovery, or it
would follow that log without adopting it. The rule does not apply while an active majority answers, so it deposes no leader that the others have.

**The price.** With all five answering, two old disks are tolerated. With four, one is. A replica therefore waits 5 s for the last voter; without that wait the
weaker rule would win nearly every start.

**The search.** `RecoveryModel` with 5 replicas, 2 restarts, no election and one old disk at a time has 868,655 states and no violation, and runs as a test.
It finds a lost entry without the raised terms, and with a bare majority.

**With 3 restarts it found a fault in my first version,** after 18,014,924 states. I had argued that a replica which forgets a raised term must recover again.
One that is *starting from a current disk* need not: it reported the raised term, restarted, kept its own log and term, and acknowledged e to the absent leader.
Such a replica now reports its stored term until it is active, so the prober does not count it. `ResumeTest` has that case.

With the fix, the search with 3 restarts and one with 2 restarts and an election each ran for 12 minutes without a violation, and **neither finished**. The model
has no change of voters.

**2 of 3** cannot tolerate an old disk, so `log resume` takes the operator's word for it, and uses the same raise. The word lapses if the majority does, so that it
cannot apply to other disks later.

## Hosts' choice of a replica

Hosts moved to the next replica in the list and stayed, so a rolling restart put all on one. Now each ranks the replicas at random, and asks its first choice
every 20 to 60 s whether it is ready. In `ReplicaSelectorTest`, 3,000 clients sync while three replicas stop for 10 s each:

| After a failure, move to | Most clients on one replica |
|---|---|
| The next in the client's own order (my first version) | 83% |
| The best that has not failed since the last success | Under 70% |

A minute later each has its first share again.
