# One damaged block on each replica, at different heights, lost all later history.

A model suspected it while testing 72a28ff1. It was listed as an untried case, and a test then showed it.

**Cause.** A replica cut its history at a damaged block, and relied on the others for everything after it.

**Fix.** It now keeps the later blocks, and overwrites only the damaged record with a copy that fits the hash chain on both sides.

**Cost.** None measured.

**Test.** `DiskFailureTest.blocksThatAreDamagedAtDifferentHeightsOnAllReplicasAreRepaired`.
