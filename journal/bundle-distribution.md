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

## Not measured

The time of a lookup, the time to fill a new relay, the copies that cross between sites, and a day's traffic.
The datagram transport stays on the strength of [wide-area.md](wide-area.md#the-transport), which predates sealed answers.
