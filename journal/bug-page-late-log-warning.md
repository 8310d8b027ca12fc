# The page said "in sync" for 25 s after the log had lost its quorum.

Found by a model, testing 72a28ff1 in Chromium. Meanwhile a failed block told the operator to check the log's state.

**Cause.** The page showed only whether the last sync was still usable. Its status also waited for the budget's response.

**Fix.** It warns once the last sync is 7 s old; a host syncs at least every 5 s. Each panel polls on its own.

**Cost.** None known.

**Test.** `PageStateTest.aLogOutageIsShownEarlyAndNeverAsTheEndOfALeak`.
