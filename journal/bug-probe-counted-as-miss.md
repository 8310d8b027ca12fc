# A relay counted a host's probes as lookup misses, so a stall failed `SealedAnswersTest`

A model found it on 72a28ff1 by pausing the test's processes for 300 ms: one run of two had 2 misses where it expected none.

**Cause.** A host probes a relay whose lookups have timed out with a lookup for AS 0, which no bundle has. The relay counted each probe as a miss, also in its metrics.

**Fix.** The relay replies as before, and does not count a lookup for AS 0. Hosts of 0.3.0 send the same probe. The test still expects no miss.

The test also allowed no refusal; see [bug-tests-fail-on-stalls.md](bug-tests-fail-on-stalls.md).

With both relays paused for 400 ms about once a second, two cases had 2 and 4 misses before the fix, and a third had 59 refusals. Afterwards none had a miss.

**Cost.** One comparison for each miss; not measured.

**Test.** `RelayBundlesTest.probeIsAnsweredAndNotCountedAsAMiss`.
