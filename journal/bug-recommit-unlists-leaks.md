# An unrelated policy change unlisted leaks for good, and ended their incidents, although the index was below its limit

A model found it, testing a49c5a72: with 360,000 leaks in an index for 419,000, a new epoch of a network on their paths unlisted up to 76,000, and 11 of 21
incidents ended. 0.3.0 does not have it.

**Cause.** Since bug-stale-leaker.md, a new epoch reports every route again. A queued report counted against the index's limit on top of the route's entry,
and one that was past the limit removed the entry. Unlisted routes were requested again only with half of the memory free, so a burst of new leaks could stay unlisted too.

**Fix.** The index decides on its own memory, when it applies a report, and always replaces a listed route. The queue has its own bound. A report that
does not fit there leaves a listed route as it is, and is requested again, as are unlisted routes whenever the index has room.
The verifier repeats only the requested routes: all routes of their paths could overflow the queue in every round.

**Rejected.** Queuing every replacement, since a network that keeps committing could then exhaust the heap.

**Cost.** The queue may take 2.5% of the heap beside a full index. After an overflow, listed routes keep their former citations and leaker until they are repeated,
at 16,384 every 3 s. Speed not measured.

**Tests.** `LeakTrackerTest.keepsListedLeaksThatAreReportedAgainAtTheMemoryLimit`, `LeakTrackerTest.requestsUnlistedLeaksWhenTheIndexIsStillMoreThanHalfFull`,
`ProvenLeakTest.reportsALeakAgainOnRequestWithoutAPushToTheRouter`.
