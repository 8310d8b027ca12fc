# BIRD opened RTR from another address

**Symptom.** With a loopback address as `HOPPROOF_ROUTER`, a router in report-only mode denied leaks while the node listed them as `would_reject`. If `routers` had only that address, nothing was filtered. A model found it on the running system.

**Cause.** `bird-rtr.conf` set no source address, and the listener selects the mode by it. The listing read the mode before the router's tag.

**Fix.** The file sets `local address`. A tagged leak is listed as `rejected` in any mode, and one that should be in use [causes a warning](filter-repair.md). Operators must list `HOPPROOF_ROUTER` in `[[rtr]]`.

**Test.** `FilterRepairTest.theModeOfTheRoutersAddressAppliesOverRtr`, `RouterInspectionTest.aLeakIsAMismatchExactlyIfItsTagDiffersFromTheFilter`.
