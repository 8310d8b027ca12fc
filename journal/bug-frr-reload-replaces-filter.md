# A reload of FRR's configuration replaced the filter

**Symptom.** `systemctl reload frr` removed the filter, or restored one that `write memory` had saved. A leak was used, or a valid route denied without a warning. A model found it on the running system.

**Cause.** The watcher trusted its last load until a new session.

**Fix.** The watcher [compares the router with its filter](filter-repair.md). The wrong filter still applies for 10 s and the time of a load.

**Test.** `FilterRepairTest.frrLosesAnOutdatedFilter`.
