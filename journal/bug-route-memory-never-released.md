# Once watched routes had reached their memory limit, every new route was refused, even with none watched

A model found it, testing 72a28ff1: one session announced routes up to the limit, withdrew them and stayed open.

**Cause.** A table's arrays only grew, and returned their memory only when the session closed. At the limit a table also refused a route that its own free lists could hold.

**Fix.** A table compacts its paths and routes in place once its unused share exceeds both an eighth and the free share of the host's limit. Evaluations,
retry queues and scans follow the new ids. A dry run or a count of neighbors postpones the compaction. At the limit, a route that allocates nothing is accepted.

**Rejected.** Resetting only an empty table, or freeing only empty pages, fails when one route in a hundred stays.

**Cost.** A compaction stops its event loop for one pass over the table; not measured. Far from the limit it happens only to a table that is nearly empty.

**Test.** `RouteMemoryTest`.
