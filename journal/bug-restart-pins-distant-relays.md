# A host that restarted on substitute relays stayed there

A model found it in 0.5.0: 11 minutes after its near relays had returned, the host used relays 240 ms away, and missed its deadlines.

**Cause.** The preferred relays were those of the published route at the start.

**Invariant.** A host ends up at its nearest working relays, whatever happened before.

**Fix.** While a relay in use is over 10 ms away, the host measures all relays, after 30 s and then at doubling intervals up to 10 minutes. The nearest become the preferred ones, and the existing return moves to them one at a time.
The relays in use are measured in the same way, and get 5 ms of credit, so that jitter moves no host. Surveys have their own interval, or they would delay the replacement of a failed relay.

**Rejected.** Measuring only at the start misses near relays that are still down then. Saving the preferred relays misses a first start in an outage.

**Cost.** A host without a near relay opens two TCP connections to each relay every 10 minutes, without a TLS handshake.

**Tests.** `RelaySelectorTest.hostEndsOnTheNearRelaysAfterAnyFailuresAndRestarts`, `hostWithOnlyDistantRelaysSurveysRarelyAndStillReplacesOneAfterThirtySeconds`.
