# The limits of a node's large tables added up to more than its heap

A model found it by reading: watched routes had 35%, answer caches 25%, routers' tables 25%, the index of leaks 20% and waiting updates 10%.
No run has filled them all at once, which takes routers and stream clients, mostly leaked routes and very many links.

**Cause.** Each limit knew only its own table.

**Fix.** `HeapBudget` bounds the sum of the first four to 75%. Each keeps its own share as an upper limit, and reacts to the end of the budget as to that.
Routers' tables have a further 10%, because their reaction is to close a session.

**Rejected.** Fixed shares that add up would cut every table's capacity, also on the usual host that fills only one. The collector's figure of used memory includes garbage, and would refuse routes at random.

**Left.** Connections and sessions have limits by count, which are not in the sum. Near those limits a full budget may still exhaust the heap.

**Cost.** An announced route reads four counters in place of one. Not measured.

**Tests.** `RouteMemoryTest.routesAreRefusedWhileTheHostsOtherTablesFillTheHeap`, `RouterMemoryTest` and `LeakTrackerTest.listsALeakOnlyOnceTheHostsOtherTablesLeaveMemory`.
