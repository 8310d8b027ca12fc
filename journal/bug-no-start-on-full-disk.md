# A node that worked on a full disk could not restart on it

A model found it, testing 72a28ff1.

- **Symptom.** It exited with `No space left on device`.
- **Cause.** The ledger's first snapshot threw, where any later write sets `ledger_failed`.
- **Fix.** The first snapshot takes the same path, and is retried each second. So does the creation of the 4 MiB journal, which a first fix had left in the constructor.
- **Cost.** None.
- **Test.** `LedgerTest.failedWriteAtTheStartRefusesOnlyQuestionsWithoutAToken` and `LedgerCreationTest`.

**It returned with the private record.** Opening `records.db` switched it to a write-ahead log, which needs two new files. The cache now keeps its rollback journal, so a start only reads it.
A save takes three fsyncs in place of one, which [costs about 1 ms](private-record.md). The test is `StateCacheTest.openingAnExistingCacheWritesNothing`.

**A disk that hangs** stopped the syncs too, since each waited for its save, and the host became stale. A save now runs on another thread. The sync still waits for it, so an acknowledged record is on a healthy disk,
but only for 10 s, and later syncs do not wait until it has ended. The test is `StateDriverTest.hungCacheStopsNeitherSyncsNorChanges`.
