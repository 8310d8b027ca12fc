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

## Why a restart still sends every route to every host

A host's message key lives only in its process, so each start publishes a new one: about 85 bytes for every other host. The log's limit on all commands spreads that over time. Not built:

| Alternative | What stands in the way |
|---|---|
| A key that derives from the TLS key | A relay could replay a first message after the prover's restart, so replies need a random salt against nonce reuse, and a prover must order one querier's sessions. Recorded messages lose forward secrecy. The detection of a copied host, the renewal of peer claims and a peer's health all rest on the key's change |
| Only relays hold the keys, and a host fetches one at first use | Each end must then check a signature, and the first question of a pair costs a round trip to the relay more |
| The host's index in place of its fingerprint, and no relays if unchanged | 41 bytes, a new operation in the chain, and still hosts × hosts |

The second is the one to build. A cold start costs hosts × hosts in any design, since every host needs the directory.
