# The watcher kept a rotated credential

**Symptom.** After `rotate credential router` the watcher emptied the filter for good, and said only that no host responded. A model found it on the running system.

**Cause.** It read its profiles once.

**Fix.** It reads them again after every failed request, and names a refused credential. An exit on status 401 was the alternative, but that empties the filter at once and needs a service manager.

**Test.** `FilterRepairTest.theUnitFollowsANewCredentialAndEmptiesTheFilterOfAKilledWatcher`.
