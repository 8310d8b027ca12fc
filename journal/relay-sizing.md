# Sizing the relays, and NATS as their peer

**Problem.** Production has 40,000 hosts of one network each, and no lab has that many processes. `bench relays` runs one real host and
real relays among simulated hosts, which have real keys, connections and commitments.

All figures are from commit 51e6261 on one machine of 32 cores, with no wrong result. Each has **two runs, not three**, and phases of 4 or 5 s.
The sizes 400 and 4,000 ran at the same time. An earlier run of 40,000, with a longer set-up, hit its time limit before it reported.

| Hosts (relays) | 400 (2) | 4,000 (2) | 40,000 (16) |
|---|---|---|---|
| The real host's sockets | 9 | 9 | 9 |
| Its idle CPU time, ms/s | 45, 48 | 40, 38 | 24, 22 |
| Its live heap, and that before the admissions, MB | 23.6 (22.5) | 31.5 (23.0) | 110 (28.2) |
| From its start until it reaches every host, s | 3.8, 3.4 | 5.8, 5.0 | 27.0, 27.9 |
| One route from each network: valid in 200 ms | 100%, 100% | 100%, 100% | 99.74%, 99.35% |
| Relays' idle CPU time for each host, µs/s | 562, 662 | 161, 189 | 194, 184 |
| Relays' live heap for each connection, KB | 7.2 | 6.8 | 6.8 |
| Relays' resident memory for each connection, KB | 72, 63 | 25, 22 | 34, 25 |
| Questions per second | 350 | 3,500 | 35,000 |
| Relays' CPU time for each question, above idle, µs | 137, 65 | 76, 61 | 108, 104 |
| Answered in 200 ms | 100%, 100% | 100%, 100% | 99.45%, 99.999% |

**Sockets and idle CPU time are flat; memory is not.** Of the 82 MB that 40,000 hosts add, about 22 MB are the directory (540 bytes
a host, measured at a relay). The other 60 MB, 1.5 KB a host, are the two sessions with each host, the sender's state and cached answers.
Sessions are the price of deriving keys in advance. Each further event loop that asks a host adds state; the host here had two.
The idle figure includes the lab's polling, and probably compilation after the start, which would explain why it falls with the size.

**What grew, found by reading the code.** The old code was not timed.

- Each destination kept the directory of its last question, so up to one old directory for each host stayed live. It now keeps the height.
- The prober sent at most 640 probes a second, which is 62 s for 40,000 hosts. Lifting the limit for first probes only would not do: hosts
  learn a new key up to 5 s late, and all probes until then become retries. A window of 256, freed by replies, keeps 640 a second for silent hosts.
- The lab counted every host, and a relay every link, each 50 ms.

**Limits of the method.** At 40,000 the run kept about 22 of the 32 cores busy on average. At 120,000 questions/s only 6% and 13% were
answered in time, with the 16 relay loops at 75% and 43 µs a question; whether the relays or the simulated hosts saturated is not known.
Simulated hosts send no probes (in production 80,000 a second in all), and the directory did not change while idle.

**Left.** Pings cost the relays 7.4 to 7.8 cores at 40,000 hosts, twice what 35,000 questions/s add. Pinging only one of a host's relays
quickly would save about a third. After a restart every other host probes the new key, which costs that host 40,000 key agreements on its event loops.

## NATS

Two servers, 1,000 clients, TLS, requests of 65 bytes and replies of 720, open-loop, alternating with
`bench relays --hosts 1000 --networks 40000 --relays 2`. NATS is Debian's 2.9.10 with `GOMAXPROCS=4`, and jnats 2.20.5. A relay had two event loops.

| Questions/s | Servers | All server CPU time for each question, µs | Median, ms | p99.9, ms |
|---|---|---|---|---|
| 20,000 | NATS | 224, 212 | 1.2, 1.0 | 44, 26 |
| 20,000 | Relays | 60, 57 | 19, 19 | 36, 35 |
| 60,000 | NATS | 159, 139 | 822, 226 | 1,375, 1,013 |
| 60,000 | Relays | 43, 42 | 21, 21 | 43, 43 |

NATS has by far the better median while it keeps up, because it does not pace its polls; the relays use under a third of its CPU time, pings included.
At 60,000/s NATS was at or past its 8 cores, and its client, with several threads for each connection, may have added delay.
The traffic differs: half of the NATS requests cross between the servers, whereas a host that is connected to both relays needs only one.
Our latency includes encryption from host to host and the check of each opening, and each host asks two fixed provers. Later NATS releases were not measured.

The requirements, judged from its documentation and issue tracker, not tested:

| Requirement | NATS |
|---|---|
| Fair for each source | No. A subscriber has one queue. When it fills, publishers stall or the subscriber is disconnected; `no_fast_producer_stall` (2.10.26) drops instead, whatever the source |
| Two live connections | By hand. A client reconnects after a failure; two clients, a subject for each server and the retries would be our code |
| Authenticated source | Indirectly. A message does not name its publisher (nats-server issue 1173); a publish permission for each host could put it in the subject |
| Membership from the directory | With a further service, which rewrites the configuration or answers authorization callouts (2.10) |

**Choice.** The relays stay: NATS cannot isolate a flooding member, and costs more CPU time. The relays miss their own goal of adding under
10 ms once each loop has hundreds of busy connections: a paced loop then waits up to 4 ms at every step, here in the simulated hosts as well.
