# The Java client ignored its limit of 64 MiB unsent until the TLS handshake had ended

A model found it, testing 863cd0c4. 0.3.0 has it too. A client that connected to a paused node held 229 MiB after 10 s, and its event loop stalled while that buffer grew.

**Cause.** The limit was the channel's water mark, but before the handshake requests stayed in one buffer outside the channel.

**Fix.** Until the handshake, full buffers of 32 KiB wait in a queue that has the same limit.

**Cost.** Requests past the limit are refused as `overloaded`, as documented.

**Test.** `StreamClientTest.refusesPast64MebibytesBeforeTheHandshakeAndSendsTheRestAfterIt`.
