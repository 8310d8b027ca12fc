# One relay's name that timed out delayed every choice of relays by 8 s

A model found it, testing ea7bc423; no release has it. A new host started that much later, and a host whose relays were removed stayed unreachable, although running relays were listed by IP address.

**Cause.** [The choice waited for all names](bug-dns-time-as-relay-distance.md) before it measured any relay.

**Fix.** It measures the resolved relays after each second, and stops waiting once it has two within 10 ms. No other relay could rank before those.

**Left.** A host without two such relays still waits 8 s. It keeps its choice, so a nearer relay with a slow name is worth that wait.

**Cost.** While it waits, it repeats its two TCP handshakes with each resolved relay, up to eight times.

**Test.** `RelayChooserTest.nameThatTimesOutDoesNotDelayTheChoiceOfTwoNearRelays`.
