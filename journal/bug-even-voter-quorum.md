# Four voters committed on two, so growing from three replicas to five could lose an acknowledged commitment.

A model found it while testing 72a28ff1. With two of four replicas down, an epoch was acknowledged. With an outage and kills during `log replace`, all
five replicas ended without it.

**Cause.** MicroRaft 0.9 commits, and confirms reads, on exactly half of 4, 6 or 8 voters. That half intersects every majority of the same
configuration, but not of the next one.

**Fix.** `QuorumPadding` gives such a configuration one more voter, which exists only in memory and never responds. MicroRaft's majority of the odd
count is then a true majority of the replicas, for commits, reads and the leader's check of its followers. Holding back acknowledgements in the
transport was considered and not built: it needs a second copy of the match indexes, and one more mechanism for reads.

**Cost.** Four voters tolerate one failure and wait for the third disk. No format changes, so a leader of 0.3.0 still has the bug.

**Test.** `QuorumTest`.
