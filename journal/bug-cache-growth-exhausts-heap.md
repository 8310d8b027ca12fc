# One client's announcements ended a node with a small heap in `OutOfMemoryError`

A model found it, testing 72a28ff1, with a heap of 192 MiB and paths drawn from 30,000 ASNs.

**Cause.** The answer cache doubled whenever its limit was not yet reached, and so ended up to twice as large as the limit. An eviction then built a second table that nothing counted.

**Fix.** A cache doubles only if the limit has room for the new size and a copy of it.

**Cost.** A cache reaches its largest size only with a heap of 512 MiB or more. Smaller heaps evict earlier.

**Test.** `AnswerCacheTest.cacheAndItsCopyDuringAnEvictionStayWithinTheLimit`.
