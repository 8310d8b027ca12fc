# The history of incidents exhausted the heap, and kept a node from starting

**Found by** a model that tested growing state on nodes with 256 MiB. With 20,000 incidents on paths of 250 ASNs, the node ended in `OutOfMemoryError` at every start. With 10,000 short ones, a router's table ended it before the memory limit closed the session.

**Cause.** The history was bounded in incidents and counted in no budget. A start held all rows and all parsed entries at once, and each restored incident kept its JSON trees. The histogram of a failing start had 94 MB of `LongNode` and 90 MB of `byte[]`. The ring of events was not counted either.

**Fix.** Rows are read and written one at a time. An incident keeps its example as bytes, compressed above 512. Incidents and events count in `HeapBudget`. The file's format is unchanged.

**Failed attempt.** An incident first referred to its `LeakedPath`, which the index and the ring counted too. The node then refused watched routes after 19,190 of the script's 20,000 leaks. The compressed copy is smaller than the shared path.

**Cost.** A full history takes memory from the tables: the script's BMP session was closed after 3,650,000 routes, against about 3,930,000 without a history. Listing a restored incident parses its example again.

**Test.** `TrackerMemoryTest` runs in a JVM of its own, and compares the retained heap with the counted bytes after a restart and after random steps. Both cases ended in `OutOfMemoryError` before.
