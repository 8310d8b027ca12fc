# Two slow links made every live question time out, although a route without delay existed

A model found it, testing 40dc0639; 0.3.0 has it too. Two hosts used the same two relays. The querier's link to relay 0 and the prover's
link to relay 1 had 120 ms of delay in each direction, and 90 to 100% of the verdicts were `unknown`.

**Cause.** A host measured each of its own relays over its direct link, also a slow one that its questions avoid. Both of the prover's
relays then seemed 240 ms away, so the route through relay 1 alone won.

**Fix.** A relay behind a slow link is probed through the other relay, unless that probe bounces.

**Still open.** In the one run after the fix, at 100 questions a second, 313 timed out in the first 10 s of the fault, and 113 about 30 s later.
By the code, a querier forgets the prover's round trip after 30 s and tries the slow relay again with real questions.

**Cost.** Such a probe crosses one link between relays. Not measured.

**Test.** `SlowRelayTest.questionsLeaveTheSlowRelay`, with a slow relay for each host.
