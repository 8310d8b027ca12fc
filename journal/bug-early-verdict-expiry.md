# Beside a large table, a proven leak whose refresh failed was dropped after 2 s in place of 23 s

A model found it, testing 40dc0639, with 2,000 leaks beside 2,200,000 unaffected routes and a relay that was paused for 4 s.
No release has it: it came with the fix that ends outdated verdicts of large tables in time.

**Cause.** A verdict expires earlier by the estimated time of the scan that ends it. The estimate counted every route of the event loop,
affected or not. It also took a pause of the process for the time of a scan.

**Fix.** The estimate counts the paths and routes that await a refresh, and only a visit for each other path. The measured rate counts at most
250 ms of a pause. The expiry scan has its own cursor, since it would otherwise take as long as a concurrent scan for another change.

**Cost.** Not measured. [A later fix](bug-mass-expiry-before-23-seconds.md) ends no verdict early.

**Tests.** `VerdictExpiryTest`.
