# One policy change that made a full table leak exhausted the heap

**Found by** a model that filled the watched routes of a node with 256 MiB, and then changed another member's policy.

**Cause.** A leak past the index's limit still took an entry in the queue and in a hash set, and neither was counted. A histogram after a third of the table had leaked showed 65 MB of `long[]` beside the routes' 96 MB. A table reported its memory only at its next update.

**Fix.** The table asks its listeners before it reports a new leak. One that they decline is a bit in its route and a number in a counter, and its hold, lapse and end reach no queue. The tracker asks for such leaks again when it has memory, and the table finds them with a cursor. Every queued change and every lapsed or unindexed route is counted.

A path's `LeakSummary` is the only allocation that is left. It is reported at once, and a table that takes the budget past its reserve with it is closed. Storing it in each path's record would need no such rule, but costs every path 16 bytes and moves its ASNs to the next cache line. That was not built.

**Cost.** That closing of a session, which needs the heap's tables at 85%.

**Test.** `OmittedLeakTest` compares listed and omitted leaks with the results after random steps. `RetainedHeapTest` makes a full table leak and stops the log: 29 MB were uncounted before, without a tracker.
