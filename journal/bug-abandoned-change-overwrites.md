# A change that timed out at a paused host overwrote a later one

Two models found it in 0.5.0. A client gave up on a paused host, the standby acknowledged other providers, and the resumed host then committed the earlier ones.

**Cause.** A change's 20 s began when its handler queued it, and the handler also ran for a closed connection.

**Invariant.** A change is planned only while its caller waits. Its write replaces the record of an earlier sync, so any later acknowledged change voids it.

**Fix.** `ApiRequest.submitChange` asks `Caller` in every run of the update, as do `conflict resolve` and `enforcement release`. The caller has given up if the connection is closed, or if the request may be 20 s old by either clock.
A paused host cannot date the bytes in its sockets, so a request counts from the heartbeat before the last one of the HTTP event loops. A TLS handshake or a previous response on the connection gives a later bound.

**Rejected.** Only the close: it can be lost or late. Only the deadline: a client may give up sooner. The deadline for a gated change as well: the preview of a large table can take longer, so it may commit late if the policy is still the one that was previewed.

**Left.** A plain HTTP request that the network delays, and whose close arrives later still. The command line's 60 s exceed the 30 s of an idle connection plus the 20 s.

**Cost.** A plain HTTP change on a new connection is refused for up to 2 s after a pause of 20 s. A client that closes without reading the response no longer makes a change. A forward step of the wall clock fails the changes in progress.

**Tests.** `HttpStandbyTest.abandonedChangeDoesNotFollowALaterOne`, `EventLoopMonitorTest`.
