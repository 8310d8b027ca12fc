# An incident stayed `unknown` although its stream client had reconnected

Found by a model, testing 0.5.0: a client that returned and announced nothing counted as departed, as a `FailoverClient` does at each host that it has left.

**Cause.** `ClientMonitor` knew only the clients with a route table, which the first announcement creates.

**Fix.** The stream server reports each accepted session to the network's verifier.

**Cost.** A stream client is known by its IP address, so another program's session from that address also counts as its return, [unless it is for lookups](bug-lookup-session-ends-incident.md).

**Tests.** `StreamClientTest.sessionWithoutARouteCountsAsConnectedUntilItEnds`, `LeakEndTest.connectedClientIsListedWithoutARoute`.
