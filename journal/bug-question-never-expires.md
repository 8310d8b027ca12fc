# A relay could hold a question and deliver it at any later time

A model found it by reading ([privacy-review.md](privacy-review.md)). The prover answered such a question and charged its budget, long after the querier had given up.

**Cause.** A message had a counter against replays, and no time.

**Fix.** Each reply ends with the prover's monotonic time. From that, the querier appends an expiry on the same clock, 1.5 s ahead, to each question message.
An expired message gets only an empty reply. That reply corrects an estimate that was too low, and the querier's retransmission follows.
Release 0.3.0 ignores both fields as an incomplete list entry, so questions from or to it do not expire.

**Rejected.** Wall clocks would turn a skew into an outage. With the querier's own clock, a prover could not tell a suspended querier from a withheld message.

**The limit.** Questions that leave before the session's first reply have no expiry, since the hosts have no common time until then. A probe normally comes first.

**Cost.** 4 bytes in each message, and a reading of the clock at each end. Not measured.

**Tests.** `HostileRelayTest`: `questionThatARelayDeliversAfterItsTimeoutReachesNoProver` and `replyToAnExpiredMessageCorrectsTheEstimateOfTheProversClock`.
