# Distributing bundles among relays

Every relay needs every current bundle, while a prover sends each to its own two relays at most.
These choices come from reasoning; the alternatives were not measured.

| Choice | Rejected | Reason |
|---|---|---|
| The receiver reads chunks within a window | The sender pushes | A sender keeps no state, and the window bounds the queue in front of questions |
| A tree for each network, from a hash over the near relays | An elected relay for each site | No election, and the load spreads over all relays |
| The existing link | A second connection for bundles | It would double the sockets, and the window already bounds the delay |
| Direct memory, and an unsynced file with a checksum | Mapped files | A full or failing disk cannot fail a lookup |

A test found one wrong guess: that "awaited" could depend on the current bundle alone. A relay whose mirror lags has
only a bundle that is still ahead, and answered with a miss.

## Measurements

One run each. `LookupMeasurement` ran on JDK 17 and a busy machine, with 40,000 bundles of 998 MB. A relay filled over loopback
in 11.2 s from a host, and in 9.2 s from a relay. A lookup cost its event loop 2.5 to 3.0 µs in batches of 256 and 9.2 µs in
batches of 16, TLS and the socket included. The goal is 1 µs.

A profile showed that the tick, which visited every network, took more samples than the lookups. It now visits only the
networks without a bundle. Before that, the fills took 26 to 35 s and a lookup 8.6 to 10.3 µs, on a still busier machine.

`BundleReplicatorTest` simulates five sites 200 ms apart and 300 Mbit/s for each relay, without TCP or CPU time.

| Relays | Bundles | At line rate | All relays | A new relay | Copies for each site | Traffic for each byte stored |
|---|---|---|---|---|---|---|
| 15 | 10,000, 255 MB | 6.8 s | 8.2 s | 6.9 s | 1.11 | 1.04 |
| 300 | 2,000, 51 MB | 1.4 s | 4.4 s | 1.4 s | 1.01 | 1.04 |

The second row predates the change to the tick, and exceeds the test's bound of 4.0 s; the cause was not examined.
By the last column, one commitment a day from each of 40,000 networks would bring a relay about 1.04 GB.

## Not measured

Resident memory, a lookup without its socket, and a fill across real machines.
The datagram transport stays on the strength of [wide-area.md](wide-area.md#the-transport), which predates sealed answers.
