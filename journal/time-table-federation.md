# Where the time goes with 100,000 separate hosts

One run of `deploy federation --duration 15 --start-timeout 330` at commit 50a4f88c, with nothing changed while it ran. [federation-bench.md](federation-bench.md) has the design and the earlier attempts.

| Machines | Count | Each |
|---|---|---|
| Replicas | 3 | 8 cores |
| Relays | 96 | 4 cores and 16 GiB, about 1,040 hosts and 2,080 links |
| Complete nodes with routers | 8 | 2 cores |
| Light hosts | 140 | 6 cores and 24 GiB, 714 hosts |

They are VMs with JDK 17 and 60,000-byte packets. Their network runs through a tunnel of one thread on their own cores, so "kernel" is mostly sending and receiving. Every verdict was checked, and none was wrong.
Updates carry link tokens, and the nodes lack one group of origins in each table.

## The starts

| Phase | Limit | Half | 90% | Last | Ready in 2 minutes |
|---|---|---|---|---|---|
| First start | 114 s | 147 s | 308 s | 95.2% at the timeout, 338 s | **41.8%** |
| Restart | 39 s | 26 s | 52 s | 147 s; 99.9% at 89 s | **99.92%** |

The limit is the bytes that the design needs, at the 230 MB/s that a relay's machine reached: 25 MB for each host in the first start, and 8.5 MB in the restart. Half of the hosts can be ready before it, since a host needs only the blocks up to its own route.
The 4,785 hosts that the first start left over joined in the restart, which therefore moved 10.8 MB a host.

Up to the 90%, from samples of `/proc` every 10 s:

| Phase | Machines | User | Kernel | Idle | Stolen | Tunnel's thread | MB/s |
|---|---|---|---|---|---|---|---|
| First start, seconds 0 to 30 | Replicas | 25% | 32% | 42% | 1% | **99%** | 36 out |
| | Relays | 4% | 5% | 89% | 1% | 7% | 2 out |
| First start, up to about 290 s | Replicas | 17% | 19% | 61% | 2% | 52% | 23 out |
| | Relays | 17% | 35% | 45% | 4% | 52% | 85 out |
| | Light hosts | 28% | 23% | 46% | 3% | 33% | 53 in |
| Restart | Replicas | 27% | 20% | 52% | 1% | 58% | 39 out |
| | Relays | 17% | 54% | 23% | 6% | 64% | **230 out** |
| | Light hosts | 41% | 36% | 20% | 4% | 62% | 157 in |

The replicas' row for the first 30 s is the mean of its last 20. No role spent 1% of a start waiting for disks.

**The first start mostly waited for slots.** For 30 s all hosts asked for one, the replicas' tunnels were full at 100,000 packets a second, and almost nobody joined. The leader did not change. Then about 580 hosts joined a second, near the 600 that the queue allows.
From second 100 on the rate fell, to 260 and at last 200 a second (by the growth of the history), with all machines about half idle. So the 1,200 slots were the limit, and a join took about 5 to 6 s. I did not time its steps. The likely cause is the snapshot, which grows to about 24 MB and comes in sequential chunks of 256 KiB.
**The last ones were last in the queue:** every machine still had hosts waiting at the timeout. No joined host was stale (the oldest sync was 14 s), and none changed its relays.

**The restart was bound by the relays' bandwidth.** The log admits 256 MiB/s of blocks for each relay, and these machines carried 230 MB/s. So hosts fell behind: 17,874 were stale at some time, with a sync of up to 56 s, and about 2,500 reads timed out. None changed its relays, and the leader stayed.
**The last ones were on one machine,** which lost 41% of its CPU time to the hypervisor. It had all 78 late hosts; the next machine was done at 92 s.

## The running federation

| | Idle | 100 changes/s, 20 listings | 6,000 tables, and changes | The same while the largest host, a relay and the leader fail |
|---|---|---|---|---|
| Stale hosts | 0 | 0 | 0 | 0 |
| Slowest block to a host; the least is the sync interval, 5 s | 5.1 s | 5.7 s | 5.9 s | 6.6 s |
| A change: median, p99, slowest | | 0.14, 0.41, **1.33 s** | 0.14, 0.39, **1.21 s** | 0.15, 2.09, 2.90 s |
| Routers' updates in 200 ms | | 100% of 120,000 | 100.000% of 7,758,696 | 100.000% of 7,104,913 |
| Light hosts' lookups in 200 ms, of 36,120,000 | | | **99.62%** | **99.48%** |
| Cores of the busiest replica's process | 0.78 | 0.83 | 0.83 | 1.03 |
| Cores of the busiest relay's process | 0.56 | 0.68 | 0.77 | 0.89 |
| Relays' machines: user, kernel, idle, stolen | 10, 38, 49, 4% | 12, 39, 45, 3% | 14, 41, 41, 3% | 15, 41, 40, 3% |
| Bytes a second to a host from relays, replicas | 370, 0 | 5,400, 20 | 15,700, 13 | 15,600, 20 |

A change waits for up to 100 ms for its block. Two machines that lost 59 and 17% to the hypervisor had 92% of the late lookups of the tables; 108 of the 140 had none. With the failures, six such machines had 94%.
An idle relay's machine handles 21,000 packets a second, nearly all pings and their acknowledgements. That is its largest standing cost: a host pings each of its relays about three times a second, so that it notices their loss in 1 s.

## Each host's cost

µs of CPU time a second for each host, in all processes of a role. The smaller runs had replicas and relays of 3 cores, and the same hosts on each relay.

| | 20,000 hosts | 100,000 hosts |
|---|---|---|
| Replicas: idle, at 100 changes/s | 54, 71 | 20, 22 |
| Relays: idle, at 100 changes/s | 292, 383 | **426, 540** |
| KB/s to a host at 100 changes/s | 7.6 | 5.4 |
| Connections of a host to relays, replicas: first start | 19, 7.8 | 25, 8.6 |
| The same in the restart | 3.7, 0.0 | 5.5, 0.8 |

A relay's cost for each host grew by 41 to 46%. It also has 95 links to other relays instead of 19, all 100,000 bundles, and the lab's reporting, which is linear in the directory; I did not measure these apart.

## Sizing

| To size | Rule | From |
|---|---|---|
| Relays | One of 4 cores and 8 GiB for each 1,000 hosts | Its process used up to 1 core, and its machine up to 3. It had 3.5 GB resident after the first start. In the restart it grew to 12.6 GB, by a fault that is [fixed since](federation-bench.md#a-relays-memory); that fix has not run at this size |
| A relay's link | 2.2 Gbit/s, or hosts go stale in a general restart. At 100 changes/s, 45 Mbit/s for 1,000 hosts | The log's limit, and the restart above |
| Replicas | Three of 4 cores and 8 GiB | The busiest process used 1 core in the running federation, and 1.8 on average in the first start, with 5.8 GB resident and no heap limit. With their tunnels, the machines used 4.6 of 8 cores in the first 30 s. **No run had replicas of 4 cores** |

## What stands in the way

| Goal | Obstacle | Next step |
|---|---|---|
| A first start in 2 minutes | 2.5 TB take 114 s on these relays, after 30 s of requests for slots. The slots then made it three times that | Count only the steps at the replica against a slot, or double the slots; relays used 37% of their bandwidth. The goal needs relays of about 3 Gbit/s besides |
| A restart that costs no other host anything | Each start still publishes a message key: 85 bytes for every host | [Keys at the relays](federation-bench.md#why-a-restart-still-sends-every-route-to-every-host) |
| No stale host in a general restart | The log's limit is a constant, above what these relays carried | Have a relay hold back its appends while its pages queue |
