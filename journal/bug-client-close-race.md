# A `VerifyClient` future never completed if another thread closed the client.

Found by a model, testing 72a28ff1, in up to 29 of 300 clients.

**Cause.** The client had no closed state, so a request could reach the event loop after the connections had ended, and fail there unnoticed.

**Fix.** A request is either queued before the closing task, which refuses it, or refused at once. A task that throws fails its future.

**Cost.** One lock for each call.

**Test.** `VerifyClientTest.completesARequestThatIsMadeWhileOrAfterItCloses`.
