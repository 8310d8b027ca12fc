# Two healthy replicas of three never elected a leader if one had the higher term and the other the longer log.

A model found it while testing 72a28ff1. Both stayed `electing`, in terms 14 and 3.

**Cause.** Each refused the pre-vote of the other, and MicroRaft ignores the term of a refusal.

**Fix.** `ElectionFilter` turns a refusal with a higher term into a vote request that its receiver refuses, which makes it adopt the term.

**Cost.** None measured.

**Test.** `QuorumTest.replicaWithTheHigherTermAndOneWithTheLongerLogElectALeader`.
