# A replacement never completed if the leader changed while only the new replica had the entry that adds it.

A model found it while testing 72a28ff1. The new replica stayed `electing`, with all four running.

**Cause.** It counted itself as a voter, and the next leader added only a replica that was `joining`.

**Fix.** The leader adds any listed replica that has recovered.

**Cost.** None measured.

**Test.** `ReplacementTest.replicaWhoseAdditionWasNeverCommittedIsAddedAgain`.
