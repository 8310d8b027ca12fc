# A stale host's kept routes overrode the fresh host in BIRD 3

A model found it while testing 0.5.0. A standby was cut off from the log, and an exemption was removed at the other host. The leak stayed announced.

**Cause.** Both hosts wrote their kept routes to one table, and the check ignored the marker of a fresh log.

**Fix.** Pipes split that table by host, so an operator's session with a standby needs no change. If the hosts disagree, only a fresh one keeps a route.

**Cost.** Four small tables. **Test:** `FilterMeaningTest.birdIgnoresTheKeptRoutesOfAStaleHostWhileTheOtherIsFresh`.
