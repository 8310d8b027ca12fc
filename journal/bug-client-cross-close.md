# Two `VerifyClient`s whose callbacks closed each other deadlocked

A model found it, testing a49c5a72. In 0.3.0 the callback throws.

**Cause.** `close` skipped its wait only on the client's own event loop. Also, a `close` during name resolution logged a stack trace, because the resolver's thread
failed the connection after its event loop had terminated.

**Fix.** `close` waits on no client's event loop. Closing a channel fails its pending connection at once, and the resolver then does nothing.

**Cost.** None.

**Tests.** `VerifyClientTest.closesTwoClientsInTheCallbacksOfBoth`, `TransportTest.closeDuringNameResolutionFailsTheConnectionAtOnce`.
