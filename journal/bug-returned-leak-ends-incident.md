# An incident ended while its unproven leak was in use, after another leak of the link was proven

Found by a model, testing [an unreleased fix](bug-unproven-leak-ends-incident.md). A client returned with two leaks of one link, of which only one could be proven, and withdrew that one.

**Cause.** `IncidentClients.addRoute` dropped a lost client at its first proven route, so its other routes were never scanned.

**Fix.** The client stays lost until a scan finds no unanswered route. The scan starts when its last reported route ends, or after the usual five hold-downs.

**Cost.** An incident whose last route ends within those five hold-downs is `unknown` for about 3 s first. If the client disconnects meanwhile, it counts as lost.

**Test.** `LeakTrackerTest.withdrawalOfAProvenLeakDoesNotEndTheIncidentOfAReturnedRouterWithAnUnansweredRoute`.
