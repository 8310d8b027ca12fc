# `audit` accepted an appended empty block or a replayed listing, which no replica would store.

A model found it while testing 72a28ff1. Anyone could thus give an export another chain head that passed.

**Cause.** It checked signatures and conflicts, but not that a block changes the state.

**Fix.** It rejects an empty block, and a command that is already in effect.

**Cost.** Not measured.

**Test.** `LogHistoryTest.blockThatNoReplicaWouldStoreIsFound`.
