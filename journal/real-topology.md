# The real topology, and the failure of its largest network

## Question

Do `mass-reset` and `transit-failure` run with default settings on CAIDA's topology of September 2025 (78,643 networks), and where does their time go?

The first attempt was on a machine at a load average of 80 to 100, from which the hypervisor withheld up to a third of the time. The lab took 420 s to start, and then decided
almost nothing and sent no question. That run cannot tell a fault of the product from starvation, so the question needs one otherwise idle machine of 32 cores.

## Result

Commit da1b8957, on a virtual AMD EPYC of 32 cores and 64 GiB that ran nothing else; JDK 17, 4 hosts, 2 relays, 3 replicas, default settings, link tokens, cold verifiers. One run each, and no wrong verdict.
The lab was ready in about 95 s, against a goal of 60 s for 100,000 networks. The hosts committed 1,100 networks a second, which is the time to build format 1's trees. Each relay held 1,941 MB.

| Phase | Offered/s | In 200 ms | p50, p99, p99.9 ms | Questions an update | µs a question, all processes | Host loops, %: computing, sending, core wait, other waits |
|---|---|---|---|---|---|---|
| `transit-failure`: 204 routers load 4,928,118 routes | 500,000 | 100% | 1.3, 3.1, 5.5 | 0.34 | 55 | 18, 5, 0, 77 |
| AS174 fails: 108,106 outdated paths, 420,948 backup paths, 66,449 withdrawals | 1,000,000 | 100% | 2.6, 6.2, 8.1 for the backups | 0.15 | 64 | 20, 4, 0, 76 |
| `mass-reset` for 3 s | 298,000 | 100% | 3.1, 8.4, 12.5 | 1.6 | 26 | 26, 6, 0, 68 |
| | 1,485,000 | 100% | 20, 93, 115 | 1.3 | 11.5 | 59, 3, 14, 23 |
| | 2,471,000 | 73% | 117, 266, 303 | 1.0 | 11.5 | 82, 5, 10, 3 |
| | 3,462,000 | 43% | 64, 198, 232 | 0.6 | 12.4 | 74, 8, 15, 3 |

The hypervisor withheld 12 and 16% of the time in the first two resets, and under 5% otherwise.
So the first attempt did not repeat on an idle machine. Its report was lost, and we never saw why its updates were refused; a log that was starved for over 25 s would explain it.

## How the scenario was chosen

| Choice | Alternative | Why |
|---|---|---|
| A sample of 25,000 routes for each of 200 routers, with up to 32 prefixes an origin | Full tables | 200 full tables are 200,000,000 routes, and the load generator keeps 350 bytes for each |
| Path hunting is the outdated routes of the verifier's other providers, in two rounds | A BGP simulation with timers | These are the paths that a router tries first, and they need no state for each network |
| The failed network's node keeps running | Stop its host | A lab's host also runs a quarter of all networks. `--kill` adds that |
| A route's id is its prefix, and a pushed verdict is matched to an update by its path | Track each route's current update | Results of replaced updates can arrive in any order |

A wrong guess: we expected the largest network on a third of the routes. It is on a tenth, so the failure lasts half a second at the default rate, and it needs few questions,
because the routers already know most links of their backup paths. The cold `mass-reset` remains the harder load.

## The failure on many machines

On 500 machines the failure lasted 84 ms, and the report called 2.4 and 3.6% of its path hunting late, with a highest latency of 86 ms. The rounds followed each other within 30 ms, so a round replaced routes that still
awaited their verdicts. The node refuses those without a reason, and the report took every result without a reason for a late verdict.

Such a miss is now called `replaced`. Leaving it out of the count was rejected, since a refusal is a miss everywhere else. The rounds are 200 ms apart instead, which is still far less than a router's advertisement interval.
The tables have at least 250,000 routes for each host. On 48 hosts at 600,000/s, 12,000,000 routes were loaded with 99.999% in time, and the failure's 2,620,000 announcements took 4.9 s, all in time.

## Release 0.5.0

A build shortly before 2a9b1fc0, on a VM of 32 cores that ran nothing else, with default settings and the topology of September 2025. One run each, and no wrong verdict. The hypervisor withheld 2 to 4% of the time.

| Phase | Offered/s | In 200 ms | p50, p99, p99.9 ms | µs a question, all processes |
|---|---|---|---|---|
| `mass-reset` | 293,000 | 100% | 2.7, 6.3, 10.1 | 24 |
| `transit-failure`: 4,951,178 routes are loaded | 500,000 | 100% | 2.4, 5.3, 25 | 62 |
| AS174 fails: 138,619 outdated paths, 423,964 backup paths, 119,199 withdrawals | 1,000,000 | 100% | 3.4, 6.3, 7.6 for the backups | 81 |
