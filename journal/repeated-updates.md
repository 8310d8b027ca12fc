# Repeating overdue updates at the standby

## Problem

On 500 machines no rate passed, because about 5% of the hosts were starved or still compiling ([time-table-format-2.md](time-table-format-2.md)). Routers left a paused host only after 600 ms,
and that logic was in the load generator: users' client had no failover at all.

**Questions that one machine cannot answer.** With hosts on machines of their own, do the routers of a failed or starved host keep 99.9%? What do repetitions
cost past the capacity, against never repeating and against sending everything to both hosts? Do the load generators start on time?

## Design

`FailoverClient` has one `Repeater` for each session, a state machine that counts ticks of 10 ms. The protocol reference has its rules. The load generator now uses it for every router.

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| Who watches a route | The host whose result came first. The other gets a withdrawal | The first host always, with repetitions as `VERIFY`: no state for a route, but a starved host gets no relief |
| The update of a route that must move | The listener supplies it | A copy in the client: 280 bytes a route, against about 40 |
| The clock | Ticks | Real time: after a pause of the client, everything in its socket would be overdue |
| Refunding a repetition that wins | No | An overloaded host shares its time among sessions, so it answers a few repetitions promptly. A win proves no spare capacity |
| A lost connection's verdicts | Stand for 1 s | 10 s: a node closes a connection 28 s after a change to end its verdicts, and the client cannot tell that from a crash |

## Results

48 hosts of 2 cores, 8 relays and 3 replicas, 40,000 networks with one standby each, `mass-reset` for 4 s, cold verifiers, link tokens, sealed answers. No verdict was wrong.
Each figure is one phase. A and B are two clusters, so compare within one. Faults hit 4 hosts after 0.8 s at 900,000 updates/s; `--throttle` stops a host for 67 of each 100 ms.
"Never" and "both" were temporary edits of `Repeater`: `takeRepetition` returns no host; `sendEncoded` sends to both, and nothing is withdrawn.

| In 200 ms, % | Never (A) | Both (A) | First version (A) | Never (B) | Second version (B) |
|---|---|---|---|---|---|
| Routers of throttled hosts | 98.7 | | 99.999, 99.993 | | 100 |
| Paused | 83.6 | 98.5 | 100 | | **99.62** |
| Cut off | | | **99.26** | | **99.19** |
| Killed | | | **99.44** | | 99.997 |
| No fault, 900,000/s | | 99.98 | 99.86 (the hosts' first phase), 99.97, 100 | | 99.999 |
| 1,800,000/s | 98.04 | 91.9 | 99.83, 99.67 | 99.99 | 99.96 |
| 3,600,000/s, past the capacity | 76.5 | | **37.9, 51.8** | 68.9, 74.4 | **47.7, 54.0, 60.5** |
| Repeated at 900,000/s | 0 | 100 | 0.1 to 0.4; 2.4 in the first phase | 0 | 0.1 to 0.5 |
| Repeated at 3,600,000/s | 0 | | 11 | 0 | 3.9 to 4.5 |
| Switches at 3,600,000/s | | | 7,400 to 7,600 | | 530 to 610 |

Sending everything to both hosts doubled the questions (9.2 against 4.7 million at 900,000/s) and so about halves the capacity. It was no better with a paused host, since the standbys were then overloaded.
In the first version's misses for cut-off and killed hosts, the routers of one or two hosts had them all. A nearby standby had lost 47 and 57% of its time to the hypervisor; we did not trace the misses to it.

### Three versions

1. **75d9e3fa: a budget of one in 32 and a burst, and a switch after four wins.** I expected the budget to bound the cost of an overload. It bounded the repetitions but not the switches.
   Each overloaded host answered the few repetitions promptly, so sessions went back and forth, and probably paid for two cold caches.
2. **ff6bfde2: two switches, then one in 2 s; only prompt wins count; slow or refused repetitions suspend the budget.** That recovered part of the overload, and broke the faults:
   a session stayed at its paused or cut-off host for 0.2 to 0.6 s. The simulation reproduces that with a standby that needs 80 ms.
3. **094eb9d6: neither rule applies while the first host is stalled,** with four overdue requests for each answer. **This version has not run on a cluster.**
   One run of `bench failover --networks 4000 --hosts 4 --rate 100000 --duration 4` on 10 reserved cores had no miss for any of the four faults. The p99.9 of the failed host's routers was 80 ms when throttled, 73 paused, 72 cut off and 50 killed.

A second model found two bugs in the first version, both of which released a held leak in a log outage: a move that ended in `unknown`, and a repeated announcement at the other host. `RepeaterHoldTest` has both.

## What stands in the way

- **Repetitions still cost an overload about a quarter of its rate in time** (54% against 72%), where the goal is nothing. They are only 4% of the updates, so the suspect is the switches: cold caches, and hosts with unequal numbers of sessions.
  The next step is to switch only from a stalled host. That gives up a host that is evenly slow, which the client cannot tell from a general overload without trying the other.
- **A load generator on a starved machine is late whatever the client does.** The report now counts the misses during which it was itself 100 ms behind. Without a fault, below the capacity and after the first phase,
  they were 1,001 of 1,170, 7,473 of 12,057, 21,846 of 23,466 and 2,556 of 3,011 misses. They still count as misses. A router on its own machine would see what `--throttle` shows, if that machine is not starved too.
  Moving the generators to other machines of the same pool was therefore not built: as many of those are starved.

## Late load generators

A worker encoded a phase and computed its expected verdicts in the gap before it. It now does both for all phases before the start barrier, and keeps about 300 bytes for each update.
At up to 75,000 updates/s for each worker, which is 32,000,000/s on 427 hosts, every worker was ready at least 4.9 s before each of the first run's seven phases, with gaps of 6 and 8 s. It has not run on 500 machines.

## The generator's CPU time

One profile of `mass-reset` at 600,000/s on one thread, 1,615 samples, about 1.0 µs an update with the profiler:

| Part | Share |
|---|---|
| TLS and the socket, sending | 24% |
| Copying updates into frames | 23% |
| Decoding results and finding their requests | 16% |
| Checking citations, at most 50,000 a second | 13% |
| Timing results and checking verdicts | 9% |
| TLS and the socket, receiving; polls | 10% |

No Java method has over 3.3%. The generator took 6% of the cores in that run, so each such method is 0.2% of the headline rate. **Nothing was changed.** Nearly half follows the 280 bytes of an update,
most of which are link tokens; a session's dictionary of tokens would cut that at both ends, and needs a new protocol version.

## The host reports its load

**Question for many machines.** With the load in the heartbeat, does an overload keep the rate of a client that never repeats, and do the routers of failed hosts still keep 99.9%?

A client cannot measure its standby. The sessions share a host equally, so an overloaded one answers a few repetitions at once. The heartbeat now says whether the host is *backlogged* (its results are over 30 ms behind)
or *refusing*, and a rise is sent at once. That replaced the budget's suspension, its probes and the rule of prompt wins.

Three clusters of 48 hosts of 2 cores, with 40,000 networks, `mass-reset` for 3 or 4 s and no wrong verdict. Compare within a column; each figure is one phase. The hypervisor withheld 6 to 12% of the time in C, 3 to 9% in D and 10 to 18% in E.
Only D alternated its variants. "Never" is the same client without repetitions.

| In 200 ms, %, past the capacity | C: 4,500,000/s | D: 4,500,000/s | E: 5,000,000/s | Repeated, % | Switches |
|---|---|---|---|---|---|
| Never | 60, 63 | 77, 84, 85 | 58, 55 | 0 | 0 |
| 094eb9d6, without the flags | **37, 43** | | | 5.5 to 6.0 | 1,170 to 1,380 |
| 4: the flags; a backlogged host relieves one that is silent for 50 ms | 46, 54 | | | 0.9 to 1.4 | 120 to 165 |
| 5: deferred routes wait; a stall is eight failures or refusals for each result | | **65, 72, 70** | | 5.8 to 6.2 | 1,140 to 1,320 |
| 6: refusals are no stall; only a stall of 50 ms more switches to a backlogged host | | | 44, 46 | 2.5 to 3.1 | 76 to 79 |
| 6, with the backlog flag held for 1 s | | | 47, 42 | 2.1 to 2.3 | 44 to 71 |
| 6, switching only during a stall | | | **54, 54** | 2.8 to 3.4 | 43 to 54 |

| The failed hosts' routers in 200 ms, %, at 1,000,000/s | 4 (C) | 5 (D) | 6 (E) |
|---|---|---|---|
| Paused | 99.997 | | |
| Cut off | **98.0** | **99.56** | **99.87** |
| Throttled | 100 for three hosts; the fourth's generator stalled | **99.81** | **96.3** |

- **Version 4 took a host that is cut off for a live one,** because it still answers from its cache and refuses.
- **Version 5 was a wrong guess.** It counted refusals, and the client's own deferrals come in runs, so every overloaded host looked stalled.
- **A session that had switched kept sending its deferred routes to its first host,** where they got an equal share although they were late. We read that from the code and from 4.5% of a generator's profile; D did not isolate it.
- **Version 6 could not leave a throttled host,** whose stalls are all short, once its own repetitions had backlogged the standby.
- Below the capacity, at 2,200,000/s in E, "never" had 96.5%, version 6 had 96.2% with 264 switches, and switching only during a stall 96.9% with 102. The slowest machines decided all three.

**Version 7, the present one,** switches only from a host that has stalled within 120 ms, or that refuses while the other is not even backlogged. It combines the last row with version 5's short stalls,
and did not run on these clusters; [time-table-final.md](time-table-final.md) has its first run. It gives up a host that is evenly slow and refuses nothing.

**What stands in the way.** In the best variant repetitions still cost an overload about 5% of its rate, which is within the noise of E, and in version 6 a fifth. We did not trace the 3% that are still repeated.
The suspects are the first 90 ms, before any flag is up, and hosts that the hypervisor really stalls. Each meets a cold cache at the standby.
