# At half of all uptimes, an outdated verdict never expired

A model found it in 0.5.0, on a machine with an uptime of 30 days: 75 s after a change, a route that now leaked was still `valid`.

**Cause.** A verdict's expiry counts from the last sync before its change, and is stored in 32 bits. Before the first sync that time was 0, which the wrapping comparison
put up to 24.8 days in the future. The simulations started at an uptime of 1 s, where 0 is recent.

**Invariant.** A deadline derives from a recent reading of the local monotonic clock.

**Fix.** `LogReader.getRecentSyncMillis` is the only source of such a time: the present, less the sync's age, which is at most 30 s. The test showed the same fault after a log outage of 25 days.
The age is that of the usability rule, so it now includes a suspend, after which an outdated verdict had 23 s more. A suspend also counts as a pause, so that its late scans close no session.

**Cost.** One subtraction for each tick and each new directory.

**Tests.** `UptimeTest` (11 of 23 cases failed before). `RandomChangeTest` starts each seed shortly before 2^31 or 2^32 ms.
