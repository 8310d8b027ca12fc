# A quick reboot left a router without its filter

**Symptom.** An FRR router lost power and returned with an old filter, which denied a valid route. The watcher loaded nothing. A model found it on the running system.

**Cause.** The start time of a router changed only when its number of sessions rose from 0, and the node still had the half-open session.

**Fix.** Every new session sets the time, so `since` in the status is that of the newest session. A [mismatch](filter-repair.md) causes a reload too.

**Test.** `BmpSessionTest.aSessionBesideAHalfOpenOneChangesTheRoutersStartTime`.
