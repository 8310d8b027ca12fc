# One slow relay made every live question time out, without end, although the other relay was healthy

A model found it on running nodes, by delaying the first relay's packets by 120 ms. Dropping them all did no harm.

**Causes.** The choice of a route ignored round trips. Each late reply ended the avoidance of its route. And once the expected round trip had adopted the delay, no question was overdue.

**Fix.** A relay comes second if its round trip exceeds the other's by 30 ms: for this host's own relays by their pings, and for the prover's by the probes
plus the round trip that the prover reports. A reply that its repetition has overtaken confirms nothing. The expected round trip is that of the relay through which the last reply came.

**Cost.** A relay that only the prover finds slow is tried again every 30 s. After one overtaken reply a host's questions stay on the other route for 30 s. Not measured.

**Test.** `SlowRelayTest`.
