# `list-asns` past the limit failed, but had permanently listed a part of its ASNs.

A model found it while testing 72a28ff1. The command exited with 1 after it had listed 134,465 ASNs.

**Cause.** A large list becomes several commands, and the log checks the limit for each.

**Fix.** `Commands.listAsns` checks the whole list first. A concurrent listing can still reach the limit in between.

**Cost.** None.

**Test.** `DirectoryEditorTest.listingThatExceedsTheLimitIsRefusedBeforeAnyPartOfIt`.
