# OpenBGPD missed the last reload

**Symptom.** After a leak of 40,000 prefixes was repaired, 7,232 valid routes stayed denied without a warning. A model found it on the running system.

**Cause.** `bgpctl reload` refuses a reload while the last one runs, and exits with 0. The watcher counted that filter as loaded.

**Fix.** The watcher [compares the router with its filter](filter-repair.md), which also has the cost.

**Test.** `FilterWatcherTest.theRouterHasTheFilterSoonAfterItsLastFault`, and `FilterRepairTest` with a loader that ignores loads. With the original trigger, 0 of 40,000 routes stayed denied.
