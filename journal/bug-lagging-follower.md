# A lagging follower stopped the log for one round trip for each entry that it lacked.

A model found it while testing 72a28ff1. With 2,000 missing entries and 40 ms between replicas, nothing was appended for 90 s. `log status` called
that replica a follower.

**Cause.** MicroRaft searches for the last shared entry one entry at a time. The state ignored the lag.

**Fix.** `MatchSearch` doubles the step after each refusal, by refusing the leader's own requests locally. A hint from the follower would need a new
message, which 0.3.0 lacks. A request holds up to 129 small entries instead of 33. A replica is `recovering` until it has acknowledged the leader's
commit index and an entry of the leader's term; the first version checked only the index, which a new leader does not know yet.

**Cost.** The search can overshoot, and send up to twice the missing entries. Not measured otherwise.

**Test.** `CatchUpTest`.
