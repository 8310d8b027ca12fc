# With a hung disk, each `verify?evidence=true` without communities took 2 s

A model found it, testing 87acd770: once a watched leak had started on a host with a frozen disk, each such request took 2.02 to 2.06 s, against about 40 ms. The verdict was right.
No release has it: it came with the lookup of a listed leak's link tokens.

**Cause.** The lookup ran on the leak tracker's thread, which also saves incidents, and the request waited up to 2 s for it.

**Fix.** The request's own thread searches the incidents, under a lock that the tracker holds only while it changes routes in memory. The timeout is gone.
A shorter one would have lost the tokens whenever the tracker was busy.

**Cost.** A request waits for at most one slice of 16,384 changes, and the tracker for a search of up to 10,000 incidents. Not measured.

**Test.** `HttpLeakTest.evidenceOfAValidPathDoesNotWaitForTheLeakTracker`.
