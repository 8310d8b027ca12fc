# Removing a router fired the alert for flapping

**Symptom.** A reload lowered `hopproof_router_sessions_lost_total` from 4 to 3, which Prometheus takes for a reset. A model found it on the running system.

**Cause.** Three counters were sums over the present routers.

**Fix.** The host counts them itself. A session that a reload closes is no lost one, or the removal of three routers would fire the alert too.

**Test.** `ListenerReloadTest.theRemovalOfARouterDoesNotChangeTheHostsLostSessions`.
