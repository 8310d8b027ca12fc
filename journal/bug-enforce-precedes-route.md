# The switch from report-only to enforce sent rejections before another router's valid routes

A model found it while testing a49c5a72 on FRR and BIRD; 0.3.0 has it too. All 200 prefixes had no kernel route for up to 221 ms.

**Cause.** A prefix that the limit already counted as unrouted never waited, but report-only mode counts such prefixes too. So does the limit while it is exceeded.

**Fix.** A counted prefix waits unless the router already holds a rejection for it. It does not wait while the limit is exceeded: a waiting prefix is not counted, so the limit would flap.

**Cost.** Such a leak stays in use for up to 2 s after the switch.

**Tests:** `AlternativesTest.theEndOfReportOnlyWaitsForAnotherRoutersRoute` and `aPrefixOverTheLimitStaysCountedAndThenWaitsForAnotherRoutersRoute`; `DifferentialTest` (`CONFEDERATION`).
That scenario passes only after a switch without any withdrawal, and fails on one within the 2 s. It is reported as skipped if a loaded machine gives three switches only later ones.
