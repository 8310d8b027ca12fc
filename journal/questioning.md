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
