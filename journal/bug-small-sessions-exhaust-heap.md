# Small sessions exhausted the heap

**Found by** a model that opened 13,500 sessions of 128 routes on a node with 256 MiB.

**Cause.** A table reported only growth of 16 KiB, and not its fixed objects. The histogram had 27,008 tables in 262 MB, with 124 MB of `int[]` and 68 MB of `long[]`.

**Fix.** A table counts 4 KiB from its creation, and reports growth from a sixteenth of its size. At the limit no table is created, and the route is refused as not watched. The limit of sessions stays.

**Cost.** 4 KiB of the routes' share for each session and event loop. At the limit, a session's first route is refused as not watched even if it is malformed.

**Test.** `RetainedHeapTest`: 74 MB were uncounted before.
