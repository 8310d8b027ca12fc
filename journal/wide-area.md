# Relays across a wide area

## Problem

With three sites 80 ms apart, 1,500-byte packets and 0.1% loss, 279 machines decided 68.6% of a first reset at 300,000/s
in time, and 98.0% at 100,000/s ([relays.md](relays.md#three-sites)).

That run had 2,400 directed links between sites, each with about 125 packets a second. A link then loses a packet every 8 s,
and TCP holds everything behind it for about 100 ms: 1.3% of the messages in each direction. A window of 10 packets is also
just what such a link needs in a round trip, so every burst and every halving costs another one.

## Options

| Option | Misses from loss alone, computed | Verdict |
|---|---|---|
| TCP, as in commit `a04d8c6` | About 3% | Measured below |
| Each message on two TCP links | About 0.03% | Not built: twice the bytes, and both windows are still small |
| QUIC's datagrams | 0.2% | Not built: they repair nothing, and would still need the parity |
| Datagrams | 0.2% | Measured below, by ignoring the parity |
| Each datagram twice | Under 0.001% | Not built: twice the packets, which limit a relay |
| Datagrams with an XOR parity for about 10, or after 24 ms | Under 0.01% | Chosen |

- **The UDP socket has the addresses and ports of the TLS connection.** That needs no listener, link identifier or port in the directory,
  gives each link its own receive buffer and event loop, and cannot send to a third party. A NAT that changes the port makes
  the probes fail, and the link stays on TCP.
- **Datagrams are encrypted, not only authenticated.** The frame header names both hosts, which TLS hid from the network.
- **What the window refuses goes to TCP.** So there is no second queue, and congestion ends in the fair queue and TCP's own control.
- **Near relays keep TCP.** At 135,000/s the relays took 52 CPU seconds with datagrams and 34 with TCP (which carried 20% fewer answers).
- **Hosts keep TCP.** They should be near their relays, and a socket for each would double a relay's descriptors.

## Measurements

54 hosts of 2 cores, 27 relays and 3 replicas on VMs in three sites; `mass-reset` for 5 s, cold, with link tokens. No verdict was wrong.
A trial build changed its settings between phases, and gave a relay's ready sockets the weight that they have among 60 relays.
68,000/s makes 7,500 questions/s for each relay, as 300,000/s did on 60. A relay has 18 distant links here and 40 there, so its batches are larger.
The VMs' tunnels took more CPU time than the relay itself.

### The transport

Relays of 2 cores, 80 ms, one run each. The window started at 256 datagrams.

| Offered | TCP | Datagrams, parity ignored | Datagrams |
|---|---|---|---|
| 90,000/s | 72.5% | 97.8% | 99.37% |
| 135,000/s | 26.2% | | 97.9% |

With datagrams 68,000/s gave 99.77%, 99.92% and 99.94% under three batching settings, and 45,000/s gave 99.99%. In an earlier series at
135,000/s the share rose from phase to phase whatever the setting (87% with the parity, then 91% without), so that series shows nothing about it.

A busy link still sent up to 2% of its relay's messages to a cold TCP connection. A large flow was refused from half of the window on, and the window
grew only when half full. It now starts at 512 and grows from a quarter on; afterwards a relay sent at most 52 messages of a phase that way.

### Batching

A relay waited up to 8 ms for each poll as soon as it had many ready sockets, although its event loop was under a third busy. Now the wait ends when the last
pass is 40% of the interval. Relays of 3 cores, 68,000/s; medians, one for each run:

| Relay's wait; host's write interval | One site | 80 ms | 150 ms (in time) | CPU of the relays, one site |
|---|---|---|---|---|
| By sockets; 8 ms | 43.5, 43.0 ms | 121, 121 ms | 187 ms (51.4%) | 24, 25 s |
| By load; 8 ms | 26.9 ms | 110, 109, 112 ms | | 42 s |
| By load; 4 ms (chosen) | 22.4, 23.3 ms | 105, 109 ms | 175 ms (94.6%) | 42, 41 s |
| 67% busy; 1 ms; parity after 12 ms | | | 171 ms (93.9%) | |

The chosen setting had a p99.9 of 68 and 84 ms in one site. It spends CPU time that a lightly loaded relay has to spare. Near capacity the
two are alike: at 700,000/s on other VMs, in turn, 92.4%, 93.7% and 93.3% by load against 95.5%, 92.6% and 93.0% by sockets. At 400,000/s, one
run each in the table's order, they gave 98.6%, 99.98% and 95.4%, with the misses at one or two relays.

### A slow relay decides the share

| VMs | 80 ms, batching by load | In time |
|---|---|---|
| First set, 8 ms at the hosts | 68,000/s: the first traffic, and later | 99.990%; 99.51%, 98.38% |
| | 135,000/s | 97.9% |
| First set, 4 ms | 68,000/s | 99.993%, 98.65% |
| | 135,000/s | 99.990% |
| Second set, 4 ms | 135,000/s: the first traffic, and later | 92.5%; 94.1%, 95.4% |
| | 68,000/s | 98.36%, 99.50% |
| | 300,000/s | 87.2% |

In every run under 99.9%, the two hosts with the most misses were those of one relay, the same within a set. Its VM had the most stolen CPU time of the 27: 40 s against a median
of 7 s in the first set, and 102 s against 17 s in the second. In the first set the misses came in episodes of 1 to 2 s.

Such a relay keeps forwarding, only some 100 ms late, and the retransmission timer expires at 178 ms, too late to help.

To test that explanation we stopped four relays of the second set, the slowest among them. 135,000/s rose to 99.23%, but 68,000/s stayed at 99.5% in three
runs, now spread over all hosts and seconds, and with 8% fewer questions. The round trip to a host was that of its first relay, and a stopped relay
kept its last value, here from a run in one site. Verifiers took its hosts for near and asked in two rounds. A host that starts while a relay is down
would do the same. The round trip is now that of the first relay that can be reached. That fix has a test, and no run on these VMs.

### Avoiding a slow relay

So a querier now counts late replies for each relay (`SlowRelays`), and sends new questions through the other relay of that end. A fixed
penalty for a few seconds would end whenever both relays had been late once, so it avoids the one that was late more recently. Near hosts are left
out: their retransmissions fit the deadline, and spreading an overload over both relays would halve the batches.

234 machines ([scale.md](scale.md#three-sites)), 80 ms. The same machines ran `6530279` first, and after a restart that commit
with `SLOW_PENALTY` at 0; the two did not alternate.

| Offered | Without | With |
|---|---|---|
| 300,000/s: the first traffic, and later | 93.0%; 96.7%, 95.8% | 96.1%; 99.1%, 98.7% |
| Their misses in the last three seconds | 14,797; 10,072, 17,384 | 3,098; 881, 1,496 |
| 100,000/s | 99.910% | 99.994% |

Most of what remains is in the first second. Its cause was not profiled on these machines.

## Not measured

Losses in bursts, which one parity does not repair. Competition with other traffic on a real bottleneck; `CongestionWindowTest` only
simulates one. Kernels that limit a socket's buffer to 208 KiB; these VMs allow 4 MiB.
