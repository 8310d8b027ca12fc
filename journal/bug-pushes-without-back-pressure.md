# A change of a large table closed the connection of a client that was reading its results

A model saw it once, testing 72a28ff1 with 2,800,000 routes and a heap of 512 MiB.

**Cause.** A scan pushed results at its own rate. What the client had not read yet counted against the limit of all buffers, at which the largest connection closes.

**Fix.** Scans and retries pause while the connection has over 4 MiB unsent. They resume regardless once their remaining work only just fits before the expiry,
so a slow client cannot keep an outdated leak in the node's own lists. Changes that are due at once, such as the end of a usable log, never pause.

**The limit.** A client that cannot read a change within about 20 s still loses its connection at the limit. That tells it that its verdicts are void.

**Cost.** For a slow client's routes, `routes --leaks` follows a change later, within the same 30 s. Not measured.

**Test.** `BackPressureTest`. On real processes, with 1,200,000 routes, 512 MiB and a client that reads 80,000 results a second, one run each:
before the fix the node closed the connection, and with it the client had every change after 16 s.
