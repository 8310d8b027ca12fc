# With two profiles, `verify`, `routes`, `incidents` and `enforcement show` stayed on a first host that lacked the log.

Found by a model, testing 1ca710b6: after 30 s without the log they gave `stale_log` or an error, beside a healthy standby.

**Cause.** The probes asked only whether a host responds.

**Fix.** They request something that needs the log: a verdict on a path without hops, or the metrics credential. `status` still shows the first host that responds, since its fault is what the operator needs.

**Cost.** With several profiles, each `verify` counts one more verdict at the node.

**Test.** `CommandFailoverTest.readingCommandsUseTheStandbyWhileTheFirstHostLacksTheLog`.
