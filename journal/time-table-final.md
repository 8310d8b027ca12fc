# Where the time goes in release 0.5.0

**Questions that one machine cannot answer.** What rate does the final design pass with 100,000 networks, and what does it keep at three times that? Do the routers of failed hosts keep their deadlines, also between continents?

## The run

Commit 18e9ec5d, 100,000 networks with one standby each: 427 hosts of 2 cores, 70 relays of 3 and 3 replicas of 4, with 1,500-byte packets. We asked for 500 machines, because 1,000 would have exceeded the budget.
The phases are `benchmarks/phases/full-size.txt` and then `full-size-continents.txt`, with cold verifiers, link tokens and sealed answers. **Each row is one phase, and no verdict was wrong.** Each relay held all 100,000 bundles, 2,349 MB.

Three things differ from [the previous run](time-table-repeats.md) besides the code, and no phase separates them from it:

- **The hypervisor withheld 9 to 15% of the time, against 5 to 8%,** and 12 to 22% on the relays' machines.
- The machines formed five sites from the start, at first without distance. A host uses only its site's relays and standbys, and the smallest site has 4 relays and 21 hosts.
- The load generators had a higher priority than the hosts, and checked fewer citations ([load-generator.md](load-generator.md#on-a-machine-of-2-cores)).

Half of the machines were ready after 93 s, 90% after 125 s and the last after 226 s, against 62, 78 and 144 s. The last were relays. The three that we looked at had 99.5% of the bundles after about 90 s,
and got the other 500 one by one over 60 to 100 s. We do not know why.

## `mass-reset` without distance

Phases last 5 s, and the last three 3 s. The least time is that of the relays' links at 1,765 Mbit/s, for the questions that were sent; the hosts' cores at 2.0 µs a question would need a thirteenth of it.
The links thus allow about 25,000,000 updates/s.

| Updates/s | Least time, s | In 200 ms | Previous run | p50, p99, p99.9 ms | Finished, ms: half, 90%, last | µs a question: hosts, relays | Repeated | Switches | Misses while their generator stalled |
|---|---|---|---|---|---|---|---|---|---|
| 300,000, the first traffic | 0.1 | 100% | 100% | 7.0, 40, 74 | 5,005, 5,015, 5,044 | 167, 35 | 0.07% | 2 | |
| 2,000,000 | 0.4 | 99.989% | 99.915% | 7.7, 46, 102 | 5,008, 5,017, 5,079 | 47, 8.2 | 0.2% | 14 | 66% |
| **5,000,000** | 1.0 | **99.917%** | 99.978% | 10, 74, 170 | 5,011, 5,025, 5,162 | 27, 4.3 | 0.6% | 71 | 43% |
| 8,000,000 | 1.5 | 99.16% | 99.905% | 12, 121, 247 | 5,013, 5,032, 5,198 | 20, 3.1 | 0.9% | 157 | 15% |
| 12,000,000 | 2.3 | 98.6% | 99.61% | 16, 160, 281 | 5,017, 5,039, 5,132 | 15, 2.5 | 1.5% | 385 | 15% |
| 16,000,000 | 3.1 | 92.0%, or 14,700,000/s | | 25, 227, 811 | 5,026, 5,070, 5,365 | 13, 2.1 | 2.5% | 1,074 | 11% |
| 20,000,000 | 3.9 | 79.1%, or **15,800,000/s** | 18,350,000/s | 44, 262, 451 | 5,057, 5,136, 5,256 | 11, 1.8 | 3.3% | 2,177 | 7% |
| 25,000,000 | 4.2 | 15,500,000/s | | 50, 279, 485 | 5,108, 5,183, 5,512 | 11, 1.7 | 2.6% | 2,366 | 6% |
| 36,000,000 | 2.7 | 14,700,000/s | 13,800,000/s at 33,000,000 | 30, 295, 803 | 3,128, 3,203, 3,961 | 10, 1.6 | 2.3% | 1,059 | 6% |
| 48,000,000 | 2.7 | 13,600,000/s | | 6.9, 330, 518 | 3,142, 3,207, 3,742 | 10, 1.6 | 2.7% | 853 | 7% |
| 60,000,000 | 2.7 | 12,100,000/s | | 5.7, 373, 721 | 3,152, 3,209, 4,153 | 9.7, 1.5 | 2.7% | 701 | 12% |
| Live only, 300,000 | 0.6 | **86.6%** | 98.2% | 76, 207, 260 | 5,098, 5,130, 5,180 | | 5.0% | 98 | 0% |
| Live only, 1,000,000 | 1.5 | **14.0%** | 84.8% | 89, 221, 322 | 5,161, 5,191, 5,275 | | 2.9% | 66 | 0% |

The latencies include refusals, which is why the median falls in the largest floods. The live phases ran after 25,000,000/s.

| Updates/s | Loops of | Computing | Sending | Disk | Waiting for: a core | Answers | A batch | Work | Machines: user, kernel, idle, stolen | Of the last 42 hosts, less CPU time |
|---|---|---|---|---|---|---|---|---|---|---|
| 5,000,000 | Hosts | 10 | 4 | 0 | 13 | **46** | 14 | 12 | 21, 17, 47, 13 | 31 |
| | Relays | 19 | 15 | 0 | 10 | | **48** | 8 | 11, 26, 40, 22 | |
| 12,000,000 | Hosts | 15 | 4 | 0 | 20 | 20 | **31** | 11 | 30, 21, 37, 11 | 32 |
| | Relays | 27 | 18 | 0 | 12 | | **38** | 5 | 17, 29, 37, 17 | |
| 20,000,000 | Hosts | 20 | 5 | 0 | **31** | 7 | 29 | 9 | 40, 26, 24, 9 | 24 |
| | Relays | **37** | 22 | 0 | 15 | | 22 | 5 | 22, 34, 27, 16 | |
| Live only, 1,000,000 | Hosts | 18 | 4 | 0 | 13 | 17 | **36** | 12 | 26, 16, 46, 11 | 31 |
| | Relays | **39** | 23 | 0 | 21 | | 11 | 7 | 21, 44, 19, 16 | |

The other last hosts had no cause of their own. These shares cover the whole phase, of which the tail after 90% is under 3% in these rows.

## Five continents

Round trips of 90 to 320 ms with 0.1% loss, on the same processes, which had by then compiled their code. The first run's reports were copied from the machines during the first two phases.

| Updates/s | In 200 ms | p50, p99, p99.9 ms | Finished, ms: half, 90%, last |
|---|---|---|---|
| 2,000,000 | 99.989% | 6.4, 42, 103 | 5,006, 5,016, 5,053 |
| **8,000,000** | **99.976%** | 10, 70, 144 | 5,012, 5,025, 5,088 |
| Live only, 300,000 | **16.1%**; the physical limit is 58.5% | 155, 207, 250 | 5,185, 5,189, 5,222 |

## Faults, 1 s into a reset of 8,000,000/s

| 22 hosts are | The other routers in 200 ms | The failed hosts' routers | Their p99.9, ms | Their longest outage, ms |
|---|---|---|---|---|
| Left a third of their CPU time | 99.911% | **99.23%** | 291 | 550 |
| Cut off | **99.891%** | **98.88%** | 313 | 700 |
| Paused, with 2 relays and the log's leader | **99.83%** | **99.05%** | 2,245 | 550 |
| Killed, while 2 relays and the log's leader pause; five continents | 99.955% | **99.67%** | 226 | 400 |

The outage is that of the worst machine. The previous run had 100% for paused hosts, at 5,000,000/s.

## The largest network fails

427 routers loaded 106,700,000 routes at 8,540,000/s, with 99.957% in time. The failure was 8,720,000 announcements and 7,020,000 withdrawals in 2.4 s, at 4,200,000 to 4,800,000 announcements a second.
Half of the hosts had finished after 2,387 ms, 90% after 2,401 ms and the last after 4,134 ms.

**98.2% were in time:** 99.70% and 99.03% of the two rounds of path hunting, and 97.4% of the backup paths. All misses were on 4 machines, and 99% of them while the load generator was behind.
One machine had 87%, without being starved. The likely cause is a router that had most of its table through the failed network, which is more than a generator without the optimizing compiler sends in 1.3 s.

## What stands in the way

| Goal | Result | What we measured |
|---|---|---|
| 20,000,000/s with 99.9% | **5,000,000/s** in the ladder, and 8,000,000/s later between continents. The previous run passed 8,000,000/s in its ladder | Up to 12,000,000/s it is the tail. At 8,000,000/s, 71% of the misses were behind the 4 relays of the smallest site, which lost 37 to 54% of their time to the hypervisor; its hosts have no other relay, and their standbys use the same. The other sites had 99.5 to 99.97%. The hosts also compiled for 176 s in that phase, and for 16 s in the one that passed |
| Within twice the limit | The peak of 15,800,000/s is 1.6 times off, and the passing rate 5 times. **The peak is 14% below the previous run's** | At 20,000,000/s the hosts' loops wait for a core longer than they compute, and the kernel, with the tunnels, takes 26% of a host's machine and 34% of a relay's. A question costs a host 11 µs, as before. 44% of the misses are in the first second, when the caches are empty. The hosts compiled for 298 s, against 706 s |
| 90% of the peak at three times the capacity | Three times the passing rate, 16,000,000/s, keeps 93% of the peak. 36,000,000/s keeps 93%, **48,000,000/s 86%** and 60,000,000/s 77%. The previous run kept 75% at 33,000,000/s | Repetitions fell from 12% to under 3%, and switches from 4,190 to about 1,000. A 3-second phase has more of the cold start. No phase ran without repetitions, so their remaining cost is not known here ([repeated-updates.md](repeated-updates.md#the-host-reports-its-load)) |
| 99.9% for the routers of failed hosts | **98.9 to 99.7%** | At most 21% of these misses met a stalled generator, so they are the product's. A standby that is backlogged or refuses now gets less, which is the price of the row above; at this rate a quarter of another host's load and a cold cache may cause that. We did not trace it |
| Live questions: a median of 15 ms, and 99.9% at 1,000,000/s | **76 ms at 300,000/s, and 14% at 1,000,000/s. Both are far worse than in the previous run** | All hosts missed alike, and evenly over the 5 s. 73% of the misses were refusals, and 26% timeouts. 12,200,000 questions reached the provers, 2.4 for each update, so the work was done but late or for paths that were then refused. The relays' machines had 19% idle and 16% stolen, against 28% and 9%. We have not separated the slower machines from the changes to the window of live questions ([live-questions.md](live-questions.md)). A third of the rate had 86.6%, with 73% of its misses in the first second |
| Live questions between continents, within 5 points of the limit | **42 points below** | The relays' machines had 24% idle, and an update sent 7.8 lookups and questions, so this is an overload of the relays too. No lower rate ran |
