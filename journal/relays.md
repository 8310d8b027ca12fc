# Relays in place of the mesh

## Problem

Every host of the mesh held a connection to every other. On 272 machines of 2 cores it decided 81% of 1,000,000
updates/s, on 995 the mesh never completed, and 40,000 hosts would have needed 80,000 connections each. A question cost
its own packets and wake-ups, because no link was busy enough to form a batch ([scale.md](scale.md)).

The mesh is in commit `019f7bf`. Its last version, behind the `QuestionSender` interface, is in `26c3531`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Key exchange | HPKE in authenticated mode, one session for each direction of a pair, two exported keys. 230 µs to send and 200 µs to accept, once | HPKE's own sealing, which needs messages in order. A static Diffie-Hellman of the two keys, which both ends could derive with no message at a fifth of the cost, but is no standard construction. One encapsulation for all recipients, for the same reason |
| Replay across restarts | A new message key at each process start, published in the log | Timestamps, which make verdicts depend on clocks. A counter on disk, which an old disk rolls back. The price is one log entry for each start, and one sync interval until others can reach the host |
| Who routes | The querier names the target's relay, and the reply returns the same way | Relays that track where hosts are, which needs state and a protocol between them |
| Detecting a stalled relay | One retransmission timer for each host, restarted when its oldest question is answered | Fast pings between relays. They cannot see a relay that answers pings and drops messages |
| A false suspicion | Only reorders the routes | Failing a question once both routes are suspect, which a garbage collection would trigger |
| Releases without a relay | A host runs its own relay while the directory lists no shared one, so a released federation upgrades with no new process | Keeping the direct links as a second transport |
| Fairness | Frames go straight into a buffer while a connection keeps up, and into a deficit round robin queue when it does not. The same queue defers a source that has had 1,024 questions of work in one pass | Dropping past a fixed rate, which would have hit honest hosts with many event loops |

The first version asked the standby at every timeout. A charged answer waits for the log, so the standby would have
charged the same guess again. Now every question message gets a reply message at once, empty if need be, and only a host
that has sent nothing is passed over.

## The cipher

The JDK's AES-GCM measured well in a loop, and we chose it. On the first run over 13 machines, `GHASH.blockMult` was 41%
of a host's samples: the JDK uses the processor's instructions only from callers that C2 has compiled, and a 32 KiB
message needs few calls. (That profile began with a deoptimization by the profiler itself, so it overstates the share in
an undisturbed run.) One run each, encryption only, changing keys at every message:

| Provider | 64 bytes | 740 bytes | 16,000 bytes |
|---|---|---|---|
| JDK 17, compiled | 2.5 µs | 2.7 µs | 7.2 µs |
| JDK 25, compiled | 1.7 µs | 1.5 µs | 1.9 µs |
| JDK 17, ChaCha20-Poly1305 | 1.4 µs | 4.5 µs | 66 µs |
| Conscrypt (BoringSSL), arrays | 2.2 µs | 2.5 µs | 3.8 µs |
| Amazon Corretto Crypto Provider | 0.8 µs | 1.0 µs | 2.4 µs |

Conscrypt won over the faster Corretto provider because one jar covers x86-64 and AArch64. With it and one event loop in
place of two, first traffic at 100,000/s on the 13 machines went from 98.53% to 99.92% in time (one run each, so the two
changes are not separated).

## What limits a relay

13 hosts with 3 relays stopped at 380,000 questions/s, and 116 hosts with 9 relays at 450,000, with the hosts at 40% of
their core. We first blamed the verifier's window. The relays' machines showed the cause: their tunnels had used 94 CPU
seconds and the relay's event loop 30. These VMs cut every packet into 1,400 bytes in user space, so the cost is for each
byte, and a machine of 2 cores carries about 50,000 questions a second. A shorter answer would raise that in proportion.
No safe cut was found within the released tree format ([peer-claims.md](peer-claims.md)).

## The warm-up on one core

Each round of the warm-up started a new private federation. On one core that left 23,000 verdicts in 45 s, and C2 was
still at work during the first traffic. One federation whose answers are evicted gave 136,000 in 30 s (another machine).
Leaving C2 out on one core was worse at the start: building the commitment trees without the SHA-256 instructions took
90 s in place of 25.

## Runs on many machines

All are `mass-reset` for 5 s with 40,000 networks, cold verifiers and link tokens, one run each. No verdict was wrong.
Shares are of updates decided within 200 ms. [docs/reference/scale.md](../docs/reference/scale.md) has the final figures.

### Rehearsals

| Machines | Build | 100,000/s as first traffic | Most decided in time |
|---|---|---|---|
| 13 hosts and 3 relays of 2 cores | JDK cipher, 2 event loops | 98.53% | 182,000/s |
| The same | BoringSSL, 1 event loop | 99.92% | 206,000/s |
| 116 hosts of 1 core with standbys, 9 relays | A federation for each warm-up round | 97.97%; one generator 2.4 s late | 233,000/s |
| The same | Hosts without C2 | 98.64% | |
| The same | One warm-up federation | 92.7%; generators up to 14 s late, one report missing | |

The first rehearsal also found that a worker needs every host's `host.json` for a phase with faults.

### Batching, on 216 hosts and 60 relays of 2 cores

A trial build changed its settings between phases. In order:

| Host's write interval | Relay's wait for each ready socket, and its limit | Offered | In time | p99.9 | CPU of relays, hosts |
|---|---|---|---|---|---|
| 4 ms | 100 µs, 4 ms | 300,000/s, first traffic | 99.04% | 191 ms | 105, 339 s |
| None | 100 µs, 4 ms | 300,000/s | 99.84% | 188 ms | 98, 325 s |
| 8 ms | 300 µs, 8 ms | 300,000/s | 99.98% | 150 ms | 77, 272 s |
| 4 ms, and every loop polls at most every 3 ms | 100 µs, 4 ms | 300,000/s | 99.88% | 190 ms | 92, 250 s |
| 4 ms | 100 µs, 4 ms | 1,000,000/s; 2,000,000/s | 64.2%; 33.0% | | |
| 8 ms | 300 µs, 8 ms | 1,000,000/s; 2,000,000/s | 73.7%; 39.6% | | |

The longer waits won, and left the median at 48 ms. They would hurt one machine, so they apply only to a host whose relay
is a millisecond away and to a relay with many sockets.

At 1,000,000/s the machines were a third busy. The admission window took the batching delay of 45 ms for a queue, and
stayed at its minimum of 256 questions. With a larger window, 1,000,000/s gave 97.4% and the peak rose from 790,000/s to
1,500,000/s.

Then 3% of a reset at 300,000/s missed, nearly all in its first second. We suspected the retransmission timer: no delay has
been measured at the start, so its 33 ms expired for every question, which doubled the traffic and moved it to the second
relay. With an allowance of 48 ms for batching, and a return to a route whose reply was only late, first traffic went from
99.04% to 99.82% and a later phase from 97.07% to 99.99%. The admission controller changed in the same build, and the mesh
no longer ran beside it, so the three effects are not separated.

### Mesh against relays

The same 279 machines ran both, in turn, with the other idle. The mesh is `019f7bf` on 276 hosts. The relays are 216 hosts
and 60 relays, before the allowance for batching.

| Offered | Mesh | Relays |
|---|---|---|
| 300,000/s | 99.86%, 99.97%, 99.99%; median 10 ms | 98.33% (a), 97.05%, 97.07%; median 51 ms |
| 1,000,000/s | 81.4%, 84.0%, 83.9%; median 100 ms | 92.7% (a), 97.4%, 97.4%; median 75 ms |
| CPU of hosts and relays at 300,000/s | 397, 391, 386 s | 640 (a), 361, 347 s |
| The same at 1,000,000/s | 491, 485, 485 s | 666 (a), 522, 504 s |

(a) The mesh's load generators were still preparing on the same machines, and two of the relays' generators started up to
14 s late, so this run does not count.

At this size and a light load the mesh is the faster one, and the relays save no CPU time in the product's own processes.
They win past 800,000/s, and only they can work at 40,000 hosts. A federation that lists no shared relay gets a mesh of
the hosts' own relays, so direct links were not kept.

### Three sites

With 80 ms, 1,500-byte packets and 0.1% loss, the misses were timeouts: 31% of a first reset at 300,000/s, 16% of a later
one, and 2% at 100,000/s. They fell from second to second, as TCP's windows opened. The median was 127 ms at the lower rate,
so a lost packet, which stalls its link for a further round trip, is past the deadline for every message behind it. Sending
each message on two routes, or datagrams with forward error correction between relays, would avoid that and were not tried.
The socket options of [questioning.md](questioning.md) were kept, and not measured again.

### 1,000 machines

One attempt, at commit `605fa24`; [docs/reference/scale.md](../docs/reference/scale.md) has the figures. Each host held connections to two relays, and
all 1,000 machines were ready within 100 s. The mesh had decided 84% and 90% of 300,000/s there, on hosts of twice the cores, and 0.5% of
5,000,000/s.

The merged report fails its own check, because 13 machines have no report of the last scenario, `hub-change`. All 13 are among the 47
whose host was paused in the phase before. Their reports of every earlier phase are complete. The script printed a worker's error only
if the worker had saved no report at all, and the machines were released before that was noticed. The same two phases on six
loopback machines ended one worker with "the hub gave no answer before the run": `hub-change` asked the hub one question, right after the
paused hosts were resumed, and gave up if it timed out. It now repeats the question, and one more run on the six machines was complete.
That this also ended the 13 workers is likely, but not shown.

## Figures from before the datagrams

These were the manual's figures until the run on 234 machines replaced them.

### Fewer machines

Builds before `605fa24`, with 2 cores for each host and relay, 3 replicas and no standbys.

| Machines | `mass-reset` | Decided in 200 ms | p99.9 |
|---|---|---|---|
| 13 hosts, 3 relays | 100,000/s, the first traffic | 99.92% | |
| | The highest rate in time | 206,000/s | |
| 216 hosts, 60 relays | 300,000/s: the first traffic, and later | 99.815%, 99.988% | 190, 170 ms |
| | 600,000/s | 99.773% | 190 ms |
| | 1,000,000/s | 97.0% | 197 ms |
| | 2,000,000/s | 66.3% | 255 ms |
| | 3,000,000/s | 50.1%; 1,505,000/s | 223 ms |

### Wide-area round trips

The 216 hosts and 60 relays in three sites, with 1,500-byte packets and 0.1% loss between sites, and the default
`net.ipv4.tcp_slow_start_after_idle=1`.

| Round trip | `mass-reset` | Decided in 200 ms | Median |
|---|---|---|---|
| 80 ms | 100,000/s | 98.0% | 127 ms |
| | 300,000/s: the first traffic, and later | 68.6%, 84.5% | 150, 147 ms |
| 150 ms | 100,000/s | 32.2% | 188 ms |
| | 300,000/s | 21.5% | 187 ms |

The round trip and the batching leave no time for a second round trip. A lost packet needs one, and stalls every message behind it on
its connection. So does a connection whose congestion window is still small.
