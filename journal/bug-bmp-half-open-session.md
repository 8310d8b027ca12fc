# After a BMP router's power loss, its old leaks stayed listed

A model found it while testing 72a28ff1 on real routers. A leak was still listed 162 s after the router had reconnected without it.

**Cause.** BMP has no heartbeat, and the kernel's first keepalive comes after 2 hours.

**Fix.** BMP sockets probe after 10 s, every 5 s, four times. Replacing the old session by the new one was rejected: it misses a router that never returns, and one address may have several sessions.

**Cost.** A router that is cut off for 30 s sends its table again. **Test:** `RouterListenerTest.probesAnIdleBmpConnectionWithinSeconds`.
