# The page did not count undecided routes.

Found by a model, testing 0.5.0 in Chromium. A router with one read only "up, 6 routes".

**Cause.** The count needs a scan, which the page never requested.

**Fix.** The page requests it, and shows the network's total with its time.

**Cost.** An open page makes the node scan its undecided paths. After each scan the page waits 30 times its duration, so the count of a large table is minutes old.

**Test.** `PageStateTest.countsTheUndecidedRoutes`.
