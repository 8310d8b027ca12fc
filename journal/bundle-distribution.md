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

## On separate machines

VMs on five continents, with 0.1% loss between sites. The simulation had no TCP and no slow host, and so missed both faults.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| 6 relays had 22,625 to 35,079 of 40,000 bundles after 5 minutes, and 38,547 after 12 | CUBIC sends about 50 KB in a round trip at that loss. A source under 1 MB/s counted as stalled, and was suspended for up to 60 s | A link that uses datagrams selects BBR. The minimum rate is 16 KiB a round trip, and counts only while replies are queued | Complete when the last network had committed, after 114 s. The two changes were not timed apart |
| 81 relays in one site stopped at 37,400, and then gained 7 a second | A busy host stalled once. Its relay then tried every higher-ranked relay as a parent, for up to 16 s each, before that host again | A host has no minimum rate and comes before the tree. A fetch leaves the tree after four parents | All complete 53 to 69 s after their start, on five continents |

A relay that restarted empty was full after 19 s among 6 relays, and after 32 s in a site of 5 among 81. The 81 relays received 72,315 MB for 892 MB of bundles, or 1.001 copies each.

**Memory.** After a fill a relay had up to 2.9 GB resident, with a heap of 2.1 GB for 60 MB of live objects. G1 had grown the heap to collect less often.
With a young generation of at most 96 MB and `GCTimeRatio=4`, the mean of 81 relays is 1.53 GB. The cost is more frequent collections when relays forward: 46 ms in a live-only phase of 5 s.
A periodic collection that leaves at most 40% of the heap free saved another 119 MB: 1.25 against 1.37 GB, for two relays side by side on one machine.
That also shrank the young generation, and collections took five times as long under live questions. With its size fixed, the mean of 81 relays is 1.40 GB.

## A lookup's cost

`LookupMeasurement` on a VM of 4 cores, with TLS and the loopback socket. The builds ran alternately; each figure is the mean of a run's last three rounds, in µs.

| Build | Batches of 256 | Batches of 16 |
|---|---|---|
| One loop for the bundle and the id | 2.69, 1.46, 1.75, 1.46 | 8.2, 4.4, 5.2, 4.4 |
| One short loop for each cache miss, the answer's included, and plain `ByteBuffer`s | 2.15, 1.45, 1.47, 1.49 | 6.2, 4.1, 4.4, 4.0 |

The VM's speed changed between runs by more than the builds differ. The second is kept because it wins in the slow runs and with small batches. The goal of 1 µs is missed.
Of 1.5 µs, 47% are five dependent cache and TLB misses in 1 GB of bundles, 32% the kernel, and 3% the cipher.

Huge pages for the bodies (a pooled allocator and `glibc.malloc.hugetlb=1`) lowered the handler's share of the samples only from 53.5% to 49%, in one run each. That did not justify an environment
variable in every launcher. A relay's limit is its bandwidth anyway: one core answers 3 Gbit/s.

## Not measured

A lookup without its socket.
