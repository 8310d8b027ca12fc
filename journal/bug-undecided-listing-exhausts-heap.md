# Listing the undecided routes exhausted the heap

**Found by** a model that listed 536,000 undecided paths on a node with 256 MiB, while questions were always in flight.

**Cause.** `PathScan` freed its copies of paths only when none waited. A histogram showed a second cause: each listing kept two boxed objects and a map entry for every non-member, 205,000 at that moment.

**Fix.** A released copy is reused by the next path of its size, and a scan pauses at 1 MiB of them. Dry runs use the same class. The non-members are a primitive map, and all running listings share an eighth of the heap for it. One that passes that limit frees its map and fails with status 503.

**Cost.** That refusal, from about 700,000 non-members with 256 MiB. The share is outside `HeapBudget`.

**Test.** `RetainedHeapTest` measures during a scan: 15 MB were uncounted before. `NonMemberCountsTest` covers the limit.
