# An orderly stop of a host left live questions from a distant site undecided

[scale.md](scale.md#two-open-results-of-release-020) recorded up to 45 misses for each stop.

**Cause.** Queriers learned of the stop only from a bounce at the host's relay, and asked the standby a round trip later.

**Fix.** For 500 ms before the bounces begin, the host answers with the flag of a warm-up, which makes queriers of 0.3.0 too prefer the standby.

**Cost.** A node takes 500 ms longer to stop. The misses were not measured again.

**Still open.** A querier that asks nothing in those 500 ms, a stopping relay, and a crash still cost a round trip.

**Test.** `HostTransportTest.stoppingHostAsksForItsStandbyWhileItStillReplies`.
