# After a restart, a missing watcher raised no alert

**Symptom.** The watcher did not return after a reboot. The router used a leak, and the warning, the alert and the page's "in use" were gone. A model found it on the running system.

**Cause.** The node inspects routers only once a watcher or an RTR listener follows the filter, and knew of a watcher only in memory.

**Fix.** A watcher's first long poll creates the empty file `data/filter-watcher-ASN`, on a thread of its own, and a start reads it. The configuration does not say whether a router filters, and inspecting every router would raise a critical alert for those that are only monitored. A host on a new disk has no marker until a watcher asks it.

**Test.** `FilterRepairTest.aRestartedNodeReportsAMissingWatcherAndExpiredTokens`.
