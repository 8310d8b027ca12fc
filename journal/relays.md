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
