# Where a live question waits

## Problem

On 500 machines, 0.4.0 took 46 ms at the median for a route that needs live questions, over links of 2 ms, on machines that were mostly idle. The goals were
15 ms, 99.9% in time at 1,000,000 updates/s on those machines, and a share within 5 points of the physical limit between continents.

## Method

A trial build marked a random sample of messages in the frame's code byte, and each process logged when it queued, wrote and read a marked one. The machines' clocks
differ, but a reply returns on its question's route, so the offsets cancel in the sum of a link's two directions. The build read its pacing from a file between phases.

All runs are `deploy bench mass-reset` for 4 s, with cold verifiers, link tokens, one router on each host, 1,500-byte packets and, unless noted, 40,000 networks with a standby. Hosts have 2 cores and relays 3.
The network runs through tunnels on the machines' own cores, and the least round trip is 2 ms. Each cell is one phase. No verdict was wrong.

40 hosts at 28,000/s and 94,000/s have the load of each of 427 hosts at 300,000/s and 1,000,000/s. **Their 12 relays each carry half of the load of one of those 70, over a sixth of the links.**

## The trace

40 hosts and 12 relays, where no network seals. Means in ms, of 850 to 1,300 messages that crossed two relays. A link includes the wait for its reader's next poll.

| Step | 28,000/s: before | after | 94,000/s: before | after | p99, after |
|---|---|---|---|---|---|
| Verifier: from the plan to the sealed message, with any key agreement | 0.1 | 0.1 | 0.1 | 0.1 | 1 |
| Querier: wait for the write | **1.9** | 0.0 | **1.7** | 0.1 | 0 |
| Link to its relay, both ways | 4.2 | 3.5 | 5.3 | 4.5 | 19 |
| Link between the relays, both ways | 4.9 | 3.8 | 6.1 | 5.5 | 20 |
| Link to the prover, both ways | 3.8 | 3.3 | 4.0 | 3.8 | 19 |
| Relays: from the read to the write, four times | 0.6 | 0.5 | 1.0 | 0.8 | 4 |
| Prover: opening the message, budget, proof, sealing | 0.1 | 0.0 | 0.0 | 0.0 | 0 |
| Prover: wait for the write | **1.7** | 0.1 | **1.8** | 0.1 | 1 |
| Querier: opening the reply | 0.0 | 0.0 | 0.0 | 0.0 | 0 |
| **One round: mean; median** | 17.2; 14.2 | 11.3; 9.2 | 20.0; 16.0 | 14.9; 12.7 | 44 |
| The pauses before the six polls, which bound their share of the links | 1.0 | 1.2 | 2.1 | 2.2 | |

The limit of a round is three links of 2 ms. 82 to 89% of the routes need one round, 5 to 14% two, and most others none. The router's batches of 4 ms and its stream add 2.5 to 3 ms.

At 94,000/s the hosts' machines were 51% idle and the relays' 47%. Half of the hosts had finished after 4,021 ms, 90% after 4,032 and the last after 4,036. In each phase most misses were at one host, which the hypervisor starved or whose VM was slow.

## Options

42 hosts and 14 relays. Here the networks seal and every lookup misses first, as in the run of 0.4.0, which adds 3 to 5 ms. Cells are the median and the p99 in ms, and the relays' CPU seconds.

| | 30,000/s | 100,000/s | 200,000/s |
|---|---|---|---|
| A host writes at most every 4 ms; polls at most 4 ms apart | 22.4, 100; 22.7 | 25.7, 64; 24.5, and 27.4, 76; 25.0 | 32.1, 81; 27.2 |
| At most every 1 ms | | 24.5, 70; 25.6 | |
| **No write interval** (chosen) | 17.5, 52; 23.3 | 23.4, 201; 25.5 | 27.9, 84; 27.4 |
| That, and polls at most 1 ms apart | 15.4, 44; 27.3 | 22.9, 80; 28.4 | 29.1, 95; 30.2 |
| That, and no pacing | 15.0, 55; 24.1 | 23.9, 73; 27.6 | 30.5, 99; 31.7 |
| No write interval, and both ends of a middle hop at once | | 26.0, 89; 26.4 | |

- **The write interval bought nothing.** It was meant to bound the packets that a relay gets, but a host's paced passes already do that. With 20 hosts on each of 2 relays and 20,000 networks, the relays took
  3.5 to 3.6 CPU seconds for sealed lookups either way. Live medians there fell from 37.9 to 23.8 ms at 20,000/s, and from 31.5 to 24.3 at 40,000/s; the phases with the interval ran first, while more was being compiled.
- **Shorter polls gain only under a light load.** From 100,000/s the packets queue in the tunnels instead: a relay's machine spends 37 to 40% of its time in the kernel under every setting.
- **Asking both ends** cut the routes with two rounds from 7% to 2%. It sent 21% more questions, and the median rose.
- One slow VM had most misses of these phases, and had them mostly without the interval: 98.7 to 99.97% in time against 99.997% or more. The second set of machines did not repeat that.

| Second set, no network seals | With the interval | Without |
|---|---|---|
| 28,000/s: median; in time | 18.4 ms; 99.998% | 12.7 ms; 100%. As the first traffic after the start: 17.0 ms; 99.925% |
| 94,000/s | 20.2, 18.8 ms; 99.54%, 99.986% | 13.8, 15.4 ms; 99.990%, 99.988% |

**Wrong guesses.** We had suspected the relays' polls and their hand-offs between threads. Most of the way from 46 ms had gone before this trace, with the wait for each ready socket ([pacing](pacing.md)) and perhaps with the smaller mesh; 0.4.0 did not run on these machines.

## With the relays' full load

A third set: 48 hosts and 8 relays, so that a relay too has its load of the 500 machines. Commit 0b555f32, whose polls are up to 8 ms apart from a busy share of 15% on. The earlier tables had 4 ms from 25%.
Cells are the median in ms and the share in time.

| | As shipped | The interval rises with the square of the share |
|---|---|---|
| Live only, 34,000/s (300,000/s on 500) | 16.8; 100% | 15.7; 100%. First traffic: 17.5; 99.999% |
| Live only, 112,000/s (1,000,000/s on 500) | 23.3, 22.9; 99.979%, 100% | 24.2, 24.2, 21.9; 99.982%, 100%, 100% |
| Live only, 336,000/s | **13.1%** | **4.7%** |
| Stripped, 112,000/s | 7.6; 100% | 7.3, 7.0; 100% |
| Stripped, 560,000/s | 11.2; 100% | 9.7; 100% |

The square gained at most 1.5 ms for 7 to 20% more CPU time at the relays, so it lost. The stripped phases proved every leak and exhausted no budget; 15 to 19% of their questions were live.

**The median of 15 ms is missed at this load.** What stands in the way is the relays' packets: their machines spend 40% of their time in the kernel, more than one core, and the trace puts nine tenths of a round on the links.
A mesh of 70 relays forms smaller batches than one of 8, and did not run.

**Past the relays' capacity, live questions collapse.** At 336,000/s the relays' machines were 79 to 83% busy. In the better phase the hosts sent 1,970,000 questions for 1,290,000 answers, retries added 38% at the provers, and the routers changed hosts 187 times, each time to a cold cache.
That build's client made an overload worse by such moves, which 72ddf23a limits. We also suspected the admission window, which assumes 100,000 questions a second for each event loop whenever the delay falls below 60 ms. Keeping that assumption off until the backlog has ended
showed no clear gain in `bench relay-overload --condition live-only --networks 4000 --hosts 6 --relays 2 --relay-mbits 120 --routers 30` at 45,000/s: 63.7% and 49.9% in time against 34.9% and 54.0%, alternating. It was dropped; [live-overload](live-overload.md) has the cause.
Lookups have grants from their relays; live questions have none.

## Between continents

`bench --five-continents --condition live-only` now prints the limit for the routes that it sent: a verifier that asks only the right ends, at once, and keeps their answers, where only the round trips take time.
The second set of machines, with polls up to 4 ms apart and 0.1% loss between the sites:

| | Limit | First result in 200 ms | Gap | Counting verdicts pushed within 200 ms |
|---|---|---|---|---|
| 40,000/s, with the write interval | 62.0% | 55.4% | 6.6 | 57.7% |
| 40,000/s, without, twice | 62.1%, 62.5% | 58.4%, 57.2% | 3.7, 5.3 | 59.9%, 58.9% |
| 80,000/s, without | 65.6% | 58.9% | 6.7 | 60.7% |

Only 2% of the routes took a second round, so the aim is not the cause. About 44% are decided within 155 ms. The rest of the limit is mostly Europe and Asia, 160 ms apart. There a round has 25 ms for its links and polls before the
verifier's deadline of 185 ms, and those take 15 to 18 ms at the median even within a site. A later deadline would gain up to 1.5 points and make more `unknown` results late; a watched route gets that verdict as a push anyway.

## CPU time

`bench question-flood --condition live-only --networks 8000 --hosts 2 --relays 2 --rate 500000` on 10 cores, under async-profiler: 10.7 µs a question at the hosts and 2.0 at the relays.

| Share of the hosts' event loops | |
|---|---|
| The verifier's stages and its check of the proof | 48% |
| The prover: budget, tokens, peer fields and the copy of a stored proof | 13% |
| Writing to sockets, with TLS | 11% |
| Session encryption, four passes | 6% |

No frame holds over 3.3%, and the prover builds no proof for a question with a token, so nothing here was changed. What remains is in the formats: a reply is padded to the longest proof, nearly twice a mean one,
and a host's first question to another costs a key agreement of about 200 µs at each end.

### 5,000,000 questions in 2 s

`bench question-flood --condition live-only --variant hot-network,all-links --rate 2500000,2500000 --duration 2` on 32 cores, 0.4.0 alternating with d2be263e, three labs each. The VM waited 39, 28 and 24 s for its cores under 0.4.0, and 28, 4 and 13 s under the new build, which favors that.

| In time | 0.4.0 | d2be263e |
|---|---|---|
| `hot-network`, the first traffic | 70.9, 36.6, 43.8% | 50.2, 71.1, 72.9% |
| `hot-network` again | 83.2, 81.4, 71.1% | 71.0, 84.6, 86.4% |
| Its answers, of 5,000,000 | 4.41, 4.32, 4.19 million | 4.03, 4.45, 4.52 million |
| `all-links` (4,270,000 questions), the worse phase | 99.1, 84.8, 76.8% | 96.9, 99.99, 100% |
| Its µs a question | 13.4 to 15.2 | 11.8 to 13.4 |

**The goal is missed for one hot network.** Every question that was sent was answered, and the others were never asked, since their updates were refused or had timed out. Half of the questions go to one of the hosts, which also verifies its share of the updates.
The hosts' loops computed for 75 to 81% of the time on average; the hot host was not measured apart.
