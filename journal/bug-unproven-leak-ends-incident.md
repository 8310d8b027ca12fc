# An incident ended although the router announced its leak again

Found by a model, testing 0.5.0, while the node of the leaker's provider was down: after a restart of the verifier, and after an exact repetition of a lapsed leak, the webhook got `incident_ended`.

**Causes.** `RouteTable.announceRoute` ended a lapse on any announcement. `IncidentClients` took a returned client's silence for a withdrawal, although a route without answers is never reported.

**Fix.** A repetition [keeps the lapse](leak-end.md). Before a returned client is dropped, `UnansweredLinkScan` looks for a route of that client over the incident's link whose result lacks a member's answer.
It asks nothing, and [ignores a route that cannot leak there](bug-innocent-route-keeps-incident-open.md). Any undecided route was rejected as the criterion: most paths have a non-member, so few incidents would ever have ended.

**Cost.** Such an end comes 2 s later. The scan repeats every 3 s while the answer is missing.

**Not covered.** A restart together with an expired ASPA record, since nothing then tells the route from one that was never provable; and the one incident that gathers the leaks past 10,000 links.

**Tests.** `LeakEndTest`, `UnansweredLinksTest`, `LeakTrackerTest.incidentOfAReturnedRouterStaysUnknownWhileARouteOverItsLinkLacksAnAnswer`.
