# A follower whose commit index was above the leader's snapshot could ignore the leader until the next snapshot.

A model found it by reading MicroRaft 0.9's source against the log's assumptions. It takes a replica that recovers a log with two membership changes
above the snapshot, while the leader still knows its old position.

**Cause.** MicroRaft sends no response to the offer of a snapshot below its commit index, so the leader repeats the offer.

**Fix.** `CatchUp` turns the offer of a snapshot that the log covers into the equivalent request without entries.

**Cost.** None measured.

**Test.** `CatchUpTest.followerThatRecoveredPastTheLeadersSnapshotFollows`.
