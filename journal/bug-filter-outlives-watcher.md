# A filter outlived its watcher

**Symptom.** A killed watcher left its filter in the router, where it could deny good routes without end. A model found it in the manual.

**Cause.** No router lets a filter expire, and the release had no unit for the watcher.

**Fix.** `hopproof-filter@.service` loads the empty filter after every end of the watcher, and restarts it. If the watcher's machine fails, the filter stays, and the node [warns](filter-repair.md) of each tagged route that is no leak.

**Test.** `FilterRepairTest.theUnitFollowsANewCredentialAndEmptiesTheFilterOfAKilledWatcher` runs the unit's two commands around a SIGKILL. systemd itself has not run the unit.
