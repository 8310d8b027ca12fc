# 100,000 separate hosts

**Questions that one machine cannot answer.** A machine holds 7,000 hosts with real provers, and their own CPU time then hides the servers'. Do three replicas of 4 cores
carry a first start and a restart of 100,000 hosts? What does a host cost its relays at that size, and so how many relays does a federation need?

## What a light host is

| Option | Hosts on one machine | Verdict |
|---|---|---|
| A log client and an endpoint on an event loop, with a random root and hand-made writes (`bench log-hosts`, `bench relays`) | 40,000 to 100,000 | It would not run the record, the route or the bundle, and would answer live questions without peer claims |
| **The product's `ProverGroup` and `HostTransport`** | 7,000, by `kernel.pid_max` | Chosen. Every fault below is in code that the first option would have replaced with a copy |
| The whole `Host` | | Each would write its own mirror of 24 MB, and hold its own verifier's tables |

`bench log-hosts` therefore stays: it is the only way to put 100,000 log clients on one machine.

The issue's cold start became a **first start**: the hosts are admitted and nothing else, so each also writes its first record. That is the worst case, and covers the known costs of unbound hosts.

Sharing the decoded directory took three things beyond a map by head. Each directory continues from the newest shared one, or each host would keep its own copy of every row that it had decoded.
Direct syncs go through the same builder. And the prover's `KeyDirectory` kept the first directory that it saw, which is 5 MB for each host.

## What it found

**Replicas collapsed in a general start.** 10,000 hosts on 11 machines, 10 relays, and three replicas of **one** core, of which the hypervisor and the tunnels took over half. That stands for about 100,000 hosts on 4 cores. One run each.

| Replica and clients | Result |
|---|---|
| As before | **547 hosts ready after 150 s**, and 281,000 connections. The listen queue of 4,096 was always full, so each connection had timed out before it was accepted |
| The replica closes a connection at once if 32 wait for its event loop | No better. The history grew by 0.6 KB/s, about 2 hosts a second. A refusal came back at once, so hosts tried more often, and refusals took the machine |
| And a refused client doubles its pause, up to 20 s | After 20 s the history grew by 7 to 11 KB/s, and connections fell from 1,200 to 320 a second. I gave the machines back before its end |

**Wrong guess:** I took a refused connection to be nearly free. On these machines it costs about 0.4 ms, a fifth of a handshake, so the limit is useless without the back-off.

**A restart needed a handshake at a replica for each host,** only to publish its route. That command now travels through the relay, sealed under the key of the head reads, and waits in the relay's queue.
With 1,200 hosts, a restart's direct connections fell from 1,198 to 1, its bytes from replicas from 9.6 KB a host to none, and the replicas' CPU time from 21 to 15 s, most of it head reads (one run each, on 10 cores that the run kept busy).
A starting host also fetches one read key instead of three in its first reads; that was not timed apart.

**A direct sync after a write cost a replica hosts × changes.** It brings all blocks since the host's last poll, and in a general start everyone writes. Unbound hosts also polled replicas, and got snapshots there.
One mechanism now covers all of these: past 8 MiB/s a replica names relays, which accept a member's grant. I rejected a rule at the host (use relays above some size), since only the replica knows that it is busy,
and a small federation's first start should not need relays. The sync after a write without a public command is exempt, or a relay could date that write.

**Every joining host changed its relays, and then changed back.** A relay refuses a new host until its own next sync, up to 5 s, and a host left two relays after 1 s of silence. 7,000 hosts made 5,737 changes in the first start and 11,529 in the restart,
each a command for all hosts. A first connection now gets two sync intervals.

**Choosing relays cost hosts × relays:** two connections to each. A host now stops at two within 10 ms, and tries four first.

**A failure after the first snapshot discarded it,** when the read of the record or of the grant timed out. The simulation then showed four downloads in one sync. The reader now keeps it.

**A requested sync waited 6 s behind two paused relays.** It now also reads directly after 1 s.

## 100,000 hosts: the first start did not finish

Commit f3928b9d, with vector lanes for the light hosts, on 215 VMs with 60,000-byte packets: 3 replicas of 8 cores, 96 relays of 3, 12 complete nodes of 2, and 104 machines of 4 cores and 16 GiB with 961 light hosts each. A process has 20,000 descriptors.

| Time | What happened |
|---|---|
| 9 s | One replica had no descriptor left. It exited at 21 s, because the lab's wrapper could not read a file |
| 10 to 80 s | The other two took 1,400 to 4,000 connections a second each. Their tunnels, one thread each, were at 97 to 98% with about 60,000 packets a second; the JVMs used 1.7 to 3.4 cores. The history grew by 10 to 15 KB/s, and 36 at the end. The leader did not change |
| 110 s | I restarted the replica, paused all light machines, and resumed one every 1.2 s |
| 110 to 215 s | About 200 hosts joined each second, and 22,000 in all. The light machines that I sampled were 90% busy, half of it in the kernel, and most had 11 to 13 GB resident. Three workers had exited, and others ran out of descriptors. I stopped the run |

So two limits met: the replicas' packet rate, and the benchmark itself. **961 light hosts are too many for 4 cores and 16 GiB at this size;** plan for half as many.
Only a refused connection backs off to 20 s. A lost packet shows as a timeout, which still repeats every 5 s, and that was most failures here.

## 30,000 hosts

The same machines in the time that was left: 32 relays, and 168 machines with 178 light hosts each. **It is no clean run.** After an election every host connected to every replica, and the replicas ran out of descriptors and exited four times.
At second 95 I restarted them with the fix, a limit of three quarters of the descriptors, and none exited again. The log reached term 11. 18,461 hosts were not ready when the first start ended, so the restart also completed their first start.
The time for the machines ended after the idle phase.

| Phase | Least time | Ready: half, 90%, last | Replicas' machines: user, kernel, idle, stolen | Relays' | Light hosts' | MB a host from relays, replicas | Connections to relays, replicas |
|---|---|---|---|---|---|---|---|
| First start | 26 s | 11,500 hosts in 177 s | 21, 22, 44, 12 | 14, 32, 41, 13 | 18, 16, 57, 8 | 7.5, 1.2 | 12,000,000, 1,290,000 |
| Restart | 15 s | 22, 65, 177 s | 11, 15, 61, 12 | 15, 41, 31, 12 | 15, 17, 58, 10 | 9.9, 0.16 | 2,730,000, 84,000 |
| Idle, 20 s | | None stale; oldest sync 8.5 s | 6, 10, 72, 11 | 12, 37, 41, 10 | 8, 13, 69, 9 | 0.69, 0.0007 | 12,000, 169 |

The least times are the log's limit of 286 KB/s for 250 bytes (estimated) and 85 bytes a host; the restart's adds the 5.5 s in which others learn a key. The shares are of the whole phase, not only up to the 90%.

**The machines mostly waited, and the tail is a feedback loop.** A slow relay makes a host search, with up to two connections to every relay, since none answers within 10 ms any more. Each change of relays is a block for all hosts, which slows the relays further.
The restart had 39,308 changes of relays, 36,756 reads that timed out at a relay, and 29,511 blocks; 6,001 hosts were stale at some time. Three relays lost 24 to 48% of their time to the hypervisor, which may have started it.
Relays reached 5.7 to 10.4 GB resident, of 12, for 0.7 GB of bundles; I did not find out what held it.

**Next, in this order:** back off after timeouts as after refusals; keep the distances of the last search instead of measuring again; let a host leave a relay only if that relay does not say that it is busy; send a first record through the relays too.

## One machine

Commit 4a741ccf on a VM of 32 cores, one run each; its CPUs waited 30 and 104 s for the hypervisor. [The manual](../docs/reference/scale.md) has the table. A host's cost to replicas and relays falls from 700 to 7,000 hosts, largely because the interval between syncs grows from 0.35 to 3.5 s.
Bytes for each host at 100 changes/s stay at 9 to 10 KB/s. With 700 hosts all phases passed. With 7,000, the light hosts took 16 of the cores in the first start, and 1,809 missed its 2 minutes.
An earlier run of 7,000, without the back-off and the routes through relays, was ready after 24/47/49 s in the restart, against 19/38/46 now, and had 11,529 changes of relays in it, against 319.

## The wrong roots

264 light hosts of the 7,000 logged that a rebuilt tree lacked the root of its record, and 7 to 10% of that run's updates were `peering_unconfirmed`. The cause was [a miscompilation](bug-miscompiled-peer-lock.md) in JVMs without the daemons' compiler options.
Light hosts now have those options. Neither symptom appeared among the 100,000.

## Why a restart still sends every route to every host

A host's message key lives only in its process, so each start publishes a new one: about 85 bytes for every other host. The log's limit on all commands spreads that over time. Not built:

| Alternative | What stands in the way |
|---|---|
| A key that derives from the TLS key | A relay could replay a first message after the prover's restart, so replies need a random salt against nonce reuse, and a prover must order one querier's sessions. Recorded messages lose forward secrecy. The detection of a copied host, the renewal of peer claims and a peer's health all rest on the key's change |
| Only relays hold the keys, and a host fetches one at first use | Each end must then check a signature, and the first question of a pair costs a round trip to the relay more |
| The host's index in place of its fingerprint, and no relays if unchanged | 41 bytes, a new operation in the chain, and still hosts × hosts |

The second is the one to build. A cold start costs hosts × hosts in any design, since every host needs the directory.

## Ending the collapse

**Question for 20,000 hosts on a fifth of the machines:** with paced joins and timeouts that follow the load, do the connections for each host stay constant, and what limits a relay's and a light host's machine?

I took the causes in the order of their counts in the 30,000: 400 connections to relays and 43 to replicas for each host, and 39,308 changes of relays. This machine's load average was over 100, so a starved run on it could show nothing.

| Cause | Change | Test that fails without it |
|---|---|---|
| All new hosts fetched, wrote and measured at once | A replica has slots for joining hosts, and gives the others evenly spaced times to ask again. A slot ends when the log has the route, so slow relays lower the rate | `JoinQueueTest`, `HeadReadSimulationTest` |
| A host left two relays after 1 s of silence, and a read after 3 s | `TimeoutMargin`: up to 10 and 4.8 s more after a start or a late reply, in proportion to the federation. A closed port gets no margin | `RelaySelectorTest`, `HeadReadSimulationTest` |
| A relay sent all its hosts a report whenever one of its round trips moved by 5 ms, which under load is each tick | At most 200 such reports a second. A lost link is still reported at once | `HostReporterTest` |
| A timeout at a replica repeated every 5 s | Up to 20 s | `RetryPacerTest` |
| An election sent every queued route to the replicas directly | The host repeats it through its relay | `HeadReadSimulationTest` |
| After a failed append or sync, a host measured all relays again and repeated its command from the old directory, every 200 ms (24,719 logged rejections) | It keeps its choice, syncs first, and pauses at random for up to a sync interval | None of its own |
| A relay passed on a request for a key that would time out | It refuses one that has waited 1 s | None of its own |

| Rejected | Why |
|---|---|
| A fixed rate of joins | It must be guessed for the slowest relays. Slots follow them |
| The first record and its reads through the relays | Five kinds of request would need sealing. With slots, replicas were 61% idle; what remains is one handshake for each host to get its time |
| A relay that says that it is busy | The report waits in the same queue as the pong, and a silent relay's last word may be old. The host's own measurement needs no trust |
| Distances that outlast a restart | A restarted host keeps the relays of its route, and measures nothing. Only a failover searches, and those were the false ones |

The first group was measured only together, so **no change has its own gain.** The second run adds cuts from a profile of the light hosts: a block at most once in 1 µs × hosts, head reads in batches of 100 ms instead of 50,
`KeyDirectory` skips shared rows (12% of the samples), and a tick checks 16 relays instead of all (about 12%). One run each, on 3 replicas and 20 relays of 3 cores and 28 machines of 6 cores:

| | 30,000, before | 20,000, first group | 20,000, both |
|---|---|---|---|
| First start: half, 90%, last | 38% in 177 s | 62, 100, 120 s | 60, 95, 110 s |
| Restart | 22, 65, 177 s | 12, 16, 22 s | 12, 18, 29 s |
| Connections of a host to relays, replicas: first start | 400, 43 | 19, 7.8 | 20, 7.2 |
| The same in the restart | 91, 2.8 | 3.7, 0.0 | 3.7, 0.0 |
| Changes of relays in the restart | 39,308 | 0 | 0 |
| Stale hosts in the restart | 6,001 | 0 | 0 |
| Blocks: first start, restart | 6,112, 29,511 | 19,460, 2,811 | 9,582, 699 |
| Idle replicas, light hosts, µs a second for each host | 64, 2,210 | 54, 1,161 | 48, 1,182 |

The first run's later phases all passed. The queue's spacing of 240 joins a second bound both first starts. **Wrong guess:** the second group cut no CPU time of the light hosts at this size; I made it for 100,000, where its loops are five times as long, and have no run without it there.

**Question for 100,000 hosts:** does it finish, and where does the time go? It did: [time-table-federation.md](time-table-federation.md). All three runs took 423 core-hours, of which 85 went into starting the 247 machines.

**The longer interval cost something elsewhere.** An entry has at most 1 MiB, so register writes of 2,560 bytes were limited to 3,750 a second, with a median of 1.0 to 1.1 s (`bench log-load` on 10 cores, two runs).
A full entry now skips that interval. One run then had a median of 0.22 s, but a p99 of 1.7 s and so 3,886 a second. I have no run of the earlier interval on those cores; on 32 idle ones it had 4,966.

## A relay's memory

In the restart of the 100,000, a relay's resident memory grew by as many bytes as it sent, from 3.7 to 12.6 GB, and stayed there. Its heap had 8.6 GB in use, and 380 MB after a full collection.
Each page of blocks was a copy, which waited for the congested link for longer than a young collection, and so became garbage in the old generation. The first start sent over twice the bytes without a queue, and left no such growth.
The periodic collection does not return it, since G1 skips that while young collections run. A page now shares the cache's array (`BlockCacheTest`). The resident memory was not measured again.

## The goals

| Goal | Shown by | State |
|---|---|---|
| Blocks and snapshots come from relays; a replica of 4 cores serves 100,000 hosts | The 100,000: 20 bytes a second for each host from replicas, whose busiest used 1 core | Holds by CPU time. The machines had 8 cores |
| 5,000 commits/s alone | `bench log-load` for 6 s on 10 cores of the loaded machine: 4,908 to 4,935 of 5,000 offered, counting the last reply, and none failed | Holds. The median rose from [10 ms](group-commit.md) to 78 to 118 |
| Each change in 1 s under load, also at one hub | [`bench changes`](private-record-switch.md): slowest 0.40 s at a hub. The 100,000: p99 0.41 s, slowest 1.33 s | Holds in the lab. **Missed** by under 1% of the changes at 100,000 |
| No probes after a restart, which costs nobody else anything | A host of over 16 probes only itself ([relay-failover](relay-failover.md)) | No probes. **Missed:** every host gets 85 bytes |
| No probes of a dead relay | `EndpointTest.roundTripsComeFromTheRelaysReportsAndAStoppedRelayGetsNoProbe` | Holds |
| Hosts stay spread over the replicas | `ReplicaSelectorTest.rollingRestartLeavesTheClientsSpread`, `HeadReadSimulationTest` | Holds |
| Decided again within 2 s after both relays die | `RelaySelectorTest`, `HostTransportTest` and the outage script: 38, 70 and 100% in the first three seconds | Holds for closed ports. Hung relays of a large federation take up to 11 s in the 100 s after a start or an overload |
| A host that loses only the log notices nothing | `HeadReadSimulationTest.hostsStayFreshWithoutAPathToTheLogWhileOneRelayLies`, and the outage script: 100% throughout | Holds, unless its own record changes meanwhile, which needs a direct read |
| A hub that commits without its relays costs others nothing | The outage script: no route unknown | Holds |
| 4 of 5 replicas resume | `ResumeTest.fourOfFiveResumeByThemselvesAlthoughOneDiskIsOld` | Holds |
| Sessions and held rejections outlast a log outage | [17,000,000 routes](held-rejections.md), `NodeFaultTest` | Holds |
| P3 and P4 against lying relays | `HeadReadSimulationTest`, and the promise check's `LyingRelays` | Holds |
| Phases 2 to 5 at 100,000 | [The table](time-table-federation.md) | Hold |
| Phase 1 in 2 minutes | The same | Holds at 20,000. **Missed** at 100,000: 41.8% and 99.92% |
| Each host's cost does not grow | The same | It falls at replicas. **Missed** at relays: 41 to 46% more for five times the hosts |

The nine outage scripts that were written for 0.4.0 ran once each, at a load average of about 100, and none had a wrong verdict. Five passed as they are: the loss of all relays, of a host's own, a commit without relays, a rebooted majority and a returning standby.

| Script | Result |
|---|---|
| A host without the log | Its rule `log-*` now cuts off the relays too. It passed with the replicas named one by one |
| A log outage | It does not know `leak_held`. With that flag, no proven leak got through |
| The same with BIRD | Not run to its end: it waits for a rejection over BGP, and the tutorial now uses import filters. `NodeFaultTest` checks holds on real routers |
| A lost disk | Two of three cases passed. In the third it runs 0.4.0's remedy, `rotate all`, after which routes with the old tokens ran out of budget: 13% were decided, against 100% just before it |
