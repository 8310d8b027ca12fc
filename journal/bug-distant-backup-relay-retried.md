# About 1% of the live questions timed out, without any fault, if a prover's second relay was more distant than its first

A model found it, testing 6701a469, with a prover 100 ms from one relay and 220 ms from the other. No release has it.

**Cause.** A querier counted a missing or old report of the prover's round trip to a relay as 0 ms. The unused relay thus always looked faster, and real questions tried it.

**Fix.** The reports count only once both exist, and they do not expire. If the one in use exceeds 30 ms, an empty message fetches the other.

**Cost.** Leaving a prover's slow link takes one more round trip.

**Test.** `SlowRelayTest.oldOrMissingReportIsRenewedByAProbeAndNotByQuestions`.
