# A session for lookups ended the incident of a crashed client

Found by a model, testing [an unreleased fix](bug-idle-client-keeps-incident-unknown.md). Another program on the client's machine had only sent `VERIFY`, and counted as the returned client.

**Cause.** Every accepted session counted, and a stream client is known by its IP address.

**Fix.** A session whose first request is `VERIFY` counts only once it has announced a route.
Comparing its start with the loss was rejected: a paused node can accept a client's new connection before it notices the end of the old one.

**Not covered.** Another program's session from that address still counts if it has sent no request, or has announced a route.

**Test.** `StreamClientTest.sessionForSingleVerificationsDoesNotCountAsConnected`.
