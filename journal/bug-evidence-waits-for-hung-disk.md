# With a hung disk, each `verify?evidence=true` without communities takes 2 s

Open. A model found it, testing 87acd770: once a watched leak had started on a host with a frozen disk, each such request took 2.02 to 2.06 s, against about 40 ms. The verdict was right.
No release has it: it came with the lookup of a listed leak's link tokens.

**Cause.** `VerdictEndpoints.proveWithListedTokens` waits up to 2 s for the leak tracker's thread, which also saves incidents.

**Attempts.** None yet. A shorter timeout would lose the tokens whenever the tracker is busy, and without the lookup a listed leak that needs sealed answers has no evidence. A fix must move the writes off that thread, or the lookup.

**Test.** `HttpLeakTest.evidenceOfAValidPathDoesNotWaitForTheLeakTracker`, an expected failure.
