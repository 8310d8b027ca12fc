# With syncs of over a second at the voters, no election ever ended.

A model found it while testing the fix for [a slow leader](bug-slow-leader-disk.md), with syncs of 1.2 s at all three replicas. On 0.5.0 the term reached 40
in 90 s, and every change failed.

**Cause.** A voter syncs the new term before it answers, and the candidate began its next election after 0.75 to 1.2 s. MicroRaft also lets the timeout of
an earlier election end a later one.

**Fix.** The timeout is twice, three times and then four times as long while no leader is known, and only the latest one runs. Scaling it by the
replica's own sync time was rejected: a candidate with a fast disk may need the vote of a slow one.

**Cost.** The first retry after a split vote is as fast as before. Later ones wait for up to 4.6 s.

**Test.** `SLOW_ELECTION` in `SlowResourcesTest`, which never committed before the fix.
