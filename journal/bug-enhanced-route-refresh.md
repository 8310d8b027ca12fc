# The node offered enhanced route refresh, but purged no stale route

A model found it while testing 72a28ff1 with a scripted BGP speaker. A leak that a refresh omitted stayed rejected and listed.

**Cause.** `BgpSession` ignored the start of a refresh, and marked none of its own.

**Fix.** The start marks the family's routes, and the end withdraws those that were not repeated. The node's response has both markers. Dropping the capability was no option, since it finds the end of a router's first table.

**Cost.** One bit for each route, and a scan at each refresh; not measured. **Test:** `RouteRefreshTest`.
