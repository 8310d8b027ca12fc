# A missing route to the node was reported as `ClosedChannelException`

A model found it, testing 863cd0c4. It was a regression from 7bfa8e11; 0.3.0 names the cause.

**Cause.** If the `connect` system call fails, Netty closes the channel and then fails the promise. The listener that fails a pending connection on close came first.

**Fix.** `Transport` removes that listener for the duration of the call.

**Cost.** None.

**Test.** `TransportTest.aConnectThatFailsAtOnceKeepsItsCause`.
