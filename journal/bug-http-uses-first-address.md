# An IPv6-only node never reaches an ASPA source whose name also has an IPv4 address

Open. A model found it, testing ea7bc423; 0.3.0 has it too. The node warns `Network is unreachable` and has no public records. By reading, a webhook fails in the same way. A name with only an IPv6 address works.

**Cause.** The JDK's HTTP clients connect only to a name's first address, and Java lists IPv4 first. They do not pass through [`Address.resolve`](bug-dual-stack-name.md).

**Rejected by reading.** An IP address in the URL loses the `Host` header and the certificate's name. `java.net.preferIPv6Addresses` reorders every name of the process, so a listener on `localhost` could move to `::1`.
Java 17 has no hook for name resolution, so a fix needs another HTTP client.

**Test.** `AspaSourceAddressTest.downloadsFromTheSecondAddressIfTheFirstFails`, an expected failure.
