# An upgraded leader never caught up a lagging follower of 0.3.0.

A model found it while testing the fix in [bug-lagging-follower.md](bug-lagging-follower.md), which caused it; no release has it. In a rolling upgrade,
with a follower 300 entries behind, two of three replicas appended nothing.

**Cause.** `MatchSearch` overshot the follower's last entry and passed the leader's snapshot, so the leader offered the snapshot. A follower of 0.3.0
does not respond to an offer below its commit index.

**Fix.** The search passes the snapshot's index only after the follower itself has refused it.

**Cost.** At most one more round trip in a search.

**Test.** `MatchSearchTest`.
