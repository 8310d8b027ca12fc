# An IPv6-only node never reached an ASPA source whose name also has an IPv4 address

A model found it, testing ea7bc423; 0.3.0 has it too. The node warned `Network is unreachable` and had no public records. The webhook's client failed in the same way.

**Cause.** The JDK's HTTP clients connect only to a name's first address, and Java lists IPv4 first. They do not pass through [`Address.resolve`](bug-dual-stack-name.md).

**Tried.** `java.net.http.HttpClient` in place of `HttpURLConnection`: it gives `ConnectException` after the first address, on JDK 17 and 25.

**Rejected by reading.** An IP address in the URL loses the `Host` header and the certificate's name. `java.net.preferIPv6Addresses` reorders every name of the process, so a listener on `localhost` could move to `::1`.

**Fix.** The source and the webhook use Apache HttpClient 5, which tries each address. It also checks a body's length, which was our code before. Closing its response reads the rest of the body,
which made the test of an endless download hang, so the callers close the client.

**Test.** `AspaSourceAddressTest.downloadsFromTheSecondAddressIfTheFirstFails`. The webhook shares the builder, and has no such test of its own.
