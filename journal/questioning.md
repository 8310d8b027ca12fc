# Which ends of a hop to ask first

**Problem.** One answer from the customer proves a transit hop, but a verifier can only guess which end that is. A wrong
guess costs a second round trip. Asking both ends needs one round, and more questions.

All runs: `deploy bench mass-reset`, 40,000 networks, 200 cold routers, 5 s, no link tokens, one run each, no wrong verdict.
The machines are VMs whose network runs through tunnels on their own cores. Cells give the share decided within 200 ms.

## Three sites, 16 hosts of 2 cores

The round trip applies between the sites. Each strategy had its own 16 machines, so their speed differs too.

| Round trip | Updates/s | `adaptive` | `customer_first` | `both_ends` |
|---|---|---|---|---|
| 30 ms | 50,000 | 99.970% | 99.969% | 99.639% |
| 30 ms | 100,000 | 99.596% | 99.401% | 95.809% |
| 80 ms | 50,000 | 97.294% | 97.533% | 92.942% |
| 80 ms | 100,000 | 92.061% | 96.449% | 80.010% |
| 150 ms | 50,000 | 50.547% | 94.012% (a) | 84.828% (a) |
| 150 ms | 100,000 | 35.123% | 83.215% (a) | 62.253% (a) |

(a) Ten of the 16 load generators started too late and sent nothing, so the load was about a third of the rate.

At 50,000/s, customer first sent 2.2 questions per update and both ends 3.6. These machines were short of CPU: with 30 ms
of round trip the median was 56 ms for customer first and 81 ms for both ends. Fewer questions therefore won at every distance.

## 14 hosts with spare CPU

Machines of 8 cores with `threads=2`, and the round trip between every two machines. The three federations shared the
machines and took turns.

| Round trip | Updates/s | `adaptive` | `customer_first` | `both_ends` |
|---|---|---|---|---|
| 30 ms | 20,000 | 99.386% | 99.997% | 99.971% |
| 30 ms | 100,000 | 99.663% | 100.000% | 100.000% |
| 80 ms | 20,000 | 97.999% (first traffic) | 98.361%, again 99.611% | 99.459%, again 99.956% |
| 80 ms | 100,000 | 96.308% | 99.109% | 99.250%, again 99.177% |
| 150 ms | 20,000 | did not start | 91.499% (b) | 94.088% (b) |
| 150 ms | 100,000 | did not start | 86.174% (b) | 86.675% (b) |

(b) Three load generators of `customer_first` and one of `both_ends` started too late, and the hosts were still warming up.

`adaptive` sent as many questions as `customer_first` at 30 ms and as `both_ends` at 80 ms, so its lower shares are not
the strategy's. They show the noise between federations, up to 3 points, which exceeds the differences between strategies.
In the repeats, two federations were left and they took turns with more time between them.

Nearly every miss was a `timeout` at 185 ms while the median was one round trip. The cause of those stalls was not found.
Candidates are the other federations' load generators, the ledger's `fdatasync`, and TCP's start after an idle period.
The tunnels carry packets of 60,000 bytes, so a real network would show more of the last.

## Decision

`adaptive` stays the default. Up to 60 ms, customer first was as good or better with 40% fewer questions. At 80 ms and
above, both ends was better with spare CPU, and gave the only run at 80 ms that reached 99.9%. On hosts that are short of
CPU it is the wrong choice, and `customer_first` should be set. The goal of 99.9% at 80 ms is otherwise missed.

## Found on the way

- The round trip estimate was the minimum over a connection's life, so `adaptive` never noticed a route that became longer.
  It is now the minimum of the last four pings.
- `node.toml` refused the lower-case names that the manual gives.

# The stalls at 80 ms

The timeouts above were TCP's. The guess was that a link writes a small packet on every poll, while the congestion window counts
packets. That was two of three causes.

All runs: `mass-reset`, 40,000 networks, about 200 cold routers, 5 s, hosts of 4 cores with `threads=2`, 80 ms between every two
machines, no wrong verdict, and no link tokens unless noted.

## Diagnosis, on 8 hosts with packets of 60,000 bytes

A trial build read its settings from a file, reconnected before each run, and counted slow answers in each 100 ms. `ss -ti` sampled three
machines ten times a second. "Blocked" counts the samples, of about 3,550, in which a socket held unsent bytes.

| Updates/s | Congestion control | Write spacing | Receive window | In time | p99 | p99.9 | Blocked |
|---|---|---|---|---|---|---|---|
| 20,000 | BBR | none | default | 99.989%, 99.883% | 155, 162 ms | 174, 189 ms | 134, 125; 93 and 99 at `cwnd:4` |
| 20,000 | BBR | 1/5 round trip | default | 99.998% | 147 ms | 170 ms | 97; 95 at `cwnd:4` |
| 20,000 | BBR | 1/5, both ends | default | 99.999% | 144 ms | 167 ms | 65; 63 at `cwnd:4` |
| 20,000 | CUBIC | none | default | 99.999% | 130 ms | 158 ms | 68; 44 at `cwnd:10` |
| 20,000 | CUBIC | 1/5 | default | 100% | 109 ms | 127 ms | 1 |
| 20,000 | CUBIC | 1/5, both ends | default | 100% | 123 ms | 146 ms | 0 |
| 60,000 | CUBIC | 1/5 | default | 96.645% | 189 ms | 193 ms | 121; 118 with room in the congestion window |
| 60,000 | CUBIC | 1/5 | 2 MiB | 100%, 100% | 113, 111 ms | 131, 124 ms | 1, 0 |
| 60,000 | CUBIC | none | 2 MiB | 100% | 140 ms | 166 ms | 57 |
| 60,000 | CUBIC | 1/8 | 2 MiB | 100% | 103 ms | 124 ms | 15 |
| 100,000 | CUBIC | 1/5 | 2 MiB | 100% | 112 ms | 120 ms | 2 |

Nearly all slow answers came in the first 0.7 s of a reset. The causes:

1. **BBR cuts the window to 4 packets** when its round trip estimate is 10 s old, which on a quiet link is just when a burst begins.
   Spacing hardly helps against that. Sockets now replace BBR with CUBIC, or Reno where a process may not choose CUBIC.
2. **The initial window is 10 packets**, which a write on every poll uses up in 10 ms. A link now writes at most 8 times in a round trip.
   Spacing the answers too, which was the plan, only added 9 ms to the median: they already follow the questions' batches.
3. **The receive window starts at about 64 KiB** (`rwnd_limited`, `snd_wnd:58368`), or some 100 answers in a round trip. It was the largest
   cause at 60,000/s. `SO_RCVBUF` would turn autotuning off, so a connecting socket raises `SO_RCVLOWAT` for a moment, which grows the buffer.
   That was run on Linux 7.3 only.

The ledger's `fdatasync` and the threshold of `adaptive`, both suspected, needed no change. Round trips just under that threshold were not run again.

## Before and after, on 16 hosts with packets of 1,500 bytes

Two federations shared the machines and took turns. "Before" is the parent of the commit "Replace BBR and open the receive window of each socket".

| Updates/s | `tcp_slow_start_after_idle` | Before | After |
|---|---|---|---|
| 20,000 | 1, the default | 94.668%, 95.735%, 94.991% | 99.993%, 99.997%, 99.999% |
| 20,000 | 0 | | 99.995%, 100% |
| 50,000 | 1 | 93.975% | 98.843% |
| 50,000 | 0 | | 100%; 100% with link tokens |

With real packet sizes, 10 packets hold about 20 answers, and at 50,000/s a link needs more than that in its first round trip. `ss` showed
blocked sockets for 0.2 s. No socket option raises the initial window, so the manual recommends the sysctl. It helps only a connection that has
carried a burst before, as these had. Four in five of those misses were refusals: that build asked for a held request only if twice the link's delay fit
its deadline, which at 80 ms leaves almost no time. The rule has since been relaxed, and that was not run with delay.

CUBIC halves its rate on loss where BBR does not. No run had packet loss.
