# After one failed question, the healthy neighbor of a stopped node was never asked again, and a provable leak was accepted

A model found it, testing 72a28ff1. A route that arrived while the leaker was down and its neighbor restarted stayed `unreachable`
without `leak_proven`, also for new requests.

**Cause.** A failed question is not repeated for 250 ms, and the cache kept one failure time for both ends of a link. Each retry
asked the stopped end first, which failed at once and renewed the time for the healthy end too.

**Fix.** Each end has its own time. A further word for each end took a full table's cache past 16 MiB, so the time
shares the word of the list of waiters, whose first node moved to the node array.

**Cost.** One more memory access for a waiter; not measured.

**Test.** `StaleResultTest.neighborsOfAStoppedLeakerAreAskedAgainAfterTheirFailure`.
