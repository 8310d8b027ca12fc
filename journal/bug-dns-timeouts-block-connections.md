# DNS timeouts of a few relays kept a process from opening any connection

A model found it, testing 863cd0c4. 0.3.0 has it too. With six failed relays whose names timed out, a relay never reconnected to a healthy one that was listed by IP address.

**Cause.** Every connection attempt queued on four resolver threads. A link gave up after 3 s and dialed again, but its lookup stayed queued,
so the queue grew and each attempt was closed before its turn.

**Fix.** `NameResolver`: an IP address needs no lookup, attempts for one address share its pending lookup, and each lookup has its own thread.

**Cost.** One blocked thread for each name that is timing out, up to 512. Past that, names wait in a queue with one entry for each address, and IP addresses still do not wait. Speed was not measured.

**Tests.** `TransportTest.lookupsThatTimeOutDelayNoOtherConnection` and `retriesShareThePendingLookupAndALaterAttemptStartsANewOne`.
