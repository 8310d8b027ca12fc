# Five test classes bound a port that they had probed and released, so another socket could take it

A model found it by reading the tests, and measured that two consecutive probes are equal in 47 of 300,000 tries. No test was seen to fail from it.

**Cause.** The kernel may give a released port to any other socket, including the next probe.

**Fix.** `TestAddresses` gives each JVM its own loopback address, and returns each port below the ephemeral range once.

**Cost.** None in the product. **Tests:** `StandbyTestBase`, `VoidedTreeTest`, `HttpStandbyTest`, `LoadDriverTest` and `PageTest` use it.
