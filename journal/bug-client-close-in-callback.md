# `VerifyClient.close` threw in a future's callback, and no later call stopped the client's thread

A model found it at 6701a469. 0.3.0 throws too, but its second `close` stops the thread.

**Cause.** Callbacks run on the event loop, for which `close` waited. It had already marked the client as closed.

**Fix.** The event loop closes the connections and shuts itself down. Only other threads wait for that.

**Cost.** None.

**Test.** `VerifyClientTest.closesInTheCallbackOfARequest`.
