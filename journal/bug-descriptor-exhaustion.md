# A few seconds without file descriptors stopped log syncs and replication until a restart.

A model found it while testing 72a28ff1. A committer never replicated again while `/health` was 200, and a node stayed `stale_log`.

**Cause.** If `socket()` fails, Netty returns a future that notifies on a global thread, with a channel whose `close` throws. `RpcClient` had already
forgotten its calls when it closed that channel.

**Fix.** `Transport` returns a failure that notifies on the caller's event loop and has a closed channel. That covers every caller, for TCP and UDP.

**Cost.** None.

**Test.** `RpcConnectionTest.callFailsWithoutAFreeDescriptorAndALaterOneSucceeds`.
