# With slow DNS, a host chose its relays at random, failed ones included

A model found it by reading 863cd0c4, and a test confirmed it. It was not shown on separate processes.

**Cause.** `RelayChooser` gave each relay two connection attempts of 1 s, name resolution included. A slower lookup, as when the first name server is down,
made a running relay look like a failed one. A host keeps its choice for as long as the relays are listed.

**Fix.** It resolves all names first, for up to 8 s, and measures connections to the IP addresses.

**Cost.** While a relay's name times out, a host that must choose a relay publishes its route up to 8 s later, [unless it finds near ones](bug-dns-timeout-delays-relay-choice.md). A host that keeps its relays measures nothing.

**Test.** `RelayChooserTest.prefersRunningRelaysWithSlowNamesToFailedOnes`.
