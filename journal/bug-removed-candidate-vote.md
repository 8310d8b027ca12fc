# A replica whose log had removed it from the voters counted its own vote, and could lead without a majority.

A model found it by reading MicroRaft 0.9's source against the log's assumptions. In a test, a replica with its own uncommitted removal from four
voters won an election with one vote of three.

**Cause.** MicroRaft always adds the candidate's own vote.

**Fix.** `ElectionFilter` withholds the responses from such a candidate until a majority of the voters has granted. Forbidding it to stand would
deadlock, because its log may be the longest.

**Cost.** None measured.

**Test.** `QuorumTest.removedCandidateDoesNotCountItsOwnVote`.
