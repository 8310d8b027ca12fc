# Strict mode installed proven leaks past the limit, and on a node without the log

A model found it while testing 72a28ff1 on real routers. BIRD installed 26,000 of 26,000 leaks, and 100 of 100 after a restart without the log.

**Cause.** Both came back as undecided, which `bird-strict.conf` accepts. So did a route that an overloaded node had refused.

**Fix.** Strict mode has no limit on unrouted prefixes. A result of `stale_log` or `overloaded` is `NOT_EVALUATED`: it keeps a route that was admitted, and admits no other, except in report-only mode.

**Cost.** Availability: a strict router has no routes from a node that starts without the log, and none for a new path while the node is overloaded. **Tests:** `StrictModeTest`; `SingleRouterTest.birdInStrictModeInstallsNoLeakPastTheLimit`.
