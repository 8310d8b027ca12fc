# The index of refused routes was not counted

**Found by** a model that flooded a node with 256 MiB at its limits, with hashes as route ids.

**Cause.** Only the frames of refused announcements counted. The last histogram before the `OutOfMemoryError` had 198 MB, of which 93 MB were `long[]`. It does not show how much of that was their index, and how much the ring of events and the ids of unlisted leaks, which were also uncounted.

**Fix.** Each hashed id counts 48 bytes toward the limit of refused announcements. The other two now count in `HeapBudget`.

**Cost.** A client with unordered ids is paused after about half as many short refused frames.

**Test.** `RefusedRoutesTest.countsTheIndexOfUnorderedIds`.
