# One second of delay kept a prover's questions for 30 s on a route that was less than 30 ms slower

A model found it, testing 666cbf02; no release has it. Of two routes of 163 and 185 ms, the faster got 110 ms more for a second. Then 38% to 54% of the questions timed out until second 30.

**Cause.** [The check of a detour](bug-brief-delay-pins-detour.md) ended it only if another route led by 30 ms.

**Fix.** The check also ends a detour that no longer leads, by 30 ms, the route that the round trips would choose. A tie with a third route does not end it, since the questions would return to the slow one.

**Result.** No question timed out from second 8 to 28 in three trials, against 52% in one of two simultaneous trials without this change. Under more load, 6% to 11% did, and up to 5% in a later run without the delay.
Two slow links to a distant prover cost 10, 12 and 12 timeouts, against 10, 14 and 10 in a simultaneous run without this change. Under more load they cost 41, 13 and 34.

**Cost.** Two more choices of a route for each check. Speed: not measured.

**Test.** `SlowRelayTest.comparedDetourEndsOnceItNoLongerLeadsTheEstimatedRoute`.
