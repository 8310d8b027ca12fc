# On a standby that learned a change of customers late, outdated verdicts of a large table outlasted the 30 s

A model found it by reading, and a simulation confirmed it: with the change learned after 19 s and a scan of about 15 s, ended leaks still stood at 29 s. It was not run on real processes.

**Cause.** An excluded standby decides routes for 20 s more. If it got the change within that time, [the scan's deadline](bug-mass-expiry-before-23-seconds.md) of 28 s counted from then.

**Fix.** The deadline counts from the last sync of the log that showed the host in sync, as of the tick before the change. The 2 s for a failed refresh are shortened to fit.
A fixed 8 s for every change of customers was rejected: it would close the sessions of hosts that are in sync.

**Cost.** Such a standby closes a session whose scan does not fit into the remaining time, at least about 8 s, or 3 s if it also lacked the log. One more check for each table and tick; not measured.

**Tests.** `VerdictExpiryTest.changeOfCustomersThatAStandbyLearnsLateEndsEveryLeakBefore30Seconds`, and `InSyncSetTest.routersLeaveAnExcludedHostBeforeItStopsDeciding` for the host's age.
