# An IPv6-only machine could not connect to a name that also has an IPv4 address

A model found it by reading 863cd0c4. In a network namespace without an IPv4 route to the name's address, `Transport.connect` failed with `NoRouteToHostException`.

**Cause.** `Address.resolve` took a name's first address, and Java lists IPv4 first.

**Fix.** It takes the first address to which the machine has a route. It still does not try a further address if that one has a route but does not answer.

**Cost.** A UDP socket, which sends nothing, for each lookup of a name with several addresses.

**Test.** `AddressTest.selectsTheFirstAddressWithARoute`, with injected routes.
