# One rule for the poll interval

## Problem

Four rules set when an event loop polled: 1 ms at hosts, 4 ms at stream loops, 0.2 ms at relays, and at relays up to 8 ms by the number of ready sockets.
They had nine constants. They were the suspect for three missed goals: a twentieth of a core at 700 updates/s, the cost of a question at low rates, and a p99.9 of 10 ms at 300,000/s.

## Design

`PollInterval` is 0 while a loop has been busy for under a quarter of the last 32 ms, and rises linearly to 4 ms at full load. A loop with a task or a backlog never pauses.
A longer interval lowers the busy share, so it settles by itself. The time in which a loop waits for a core counts as busy, so loops also batch more on a crowded machine.

The host's write interval of 4 ms to a distant relay stayed at first, and was [deleted after a trace](live-questions.md).
The relay's wait for each ready socket is gone. With `bench relays --hosts 800 --relays 2` at 30,000 live questions/s, the relays used 1.26 cores in place of 1.20, the median fell from 15.6 to 6.0 ms,
and the p99.9 from 44 to 15 ms. At 7,000/s the p99.9 was 28 ms against 7, with equal medians. That is one run each on a loaded machine, and the new build also has commitment format 2.

## Options

One lab of 8,000 networks, a host and two relays on 10 EPYC cores of a busy machine, with commitment format 2. The rule changed between phases of 2 s. Each cell has the hosts' µs a question, then p50 and p99 in ms.

| Longest interval, least busy share | 6,000/s | 100,000/s, twice | 500,000/s | 1,200,000/s: µs; in time |
|---|---|---|---|---|
| No pacing | 81; 1.1, 2.0 | 16.9, 17.0; 1.4, 2.8 | 8.1; 2.7, 11 | 8.6; 45%, with 16% stolen |
| 4 ms, 15% | 83; 1.7, 3.1 | 16.1, 16.3; 2.5, 4.6 | 7.4; 6.6, 84 | 6.7; 69% |
| 4 ms, 30% | 80; 1.3, 2.3 | 15.9, 16.4; 1.7, 3.2 | 7.6; 4.8, 28 | 6.9; 61% |
| 2 ms, 10% | 85; 1.6, 2.7 | 16.4, 15.4; 2.2, 4.0 | 7.5; 5.5, 13 | 6.3; 72% |

In a second lab at 600,000/s, three phases each, the hosts needed 7.1 to 8.3 µs unpaced, 6.9 to 7.5 with 2 ms, and 6.4 to 6.6 with 4 ms. The relays needed 1.3 to 1.5, 1.3 to 1.4 and 1.2 to 1.4.
So pacing gains 10% under load and nothing below a quarter, where it doubles the latency. **The new rule was not timed against the old one by itself** at hosts.

On 32 idle cores with 40,000 networks, 8 ms from 15% had 9 to 15 points more in time than 4 ms at 3,000,000/s in four of six labs, and up to 2 fewer in the others. It always ran after 4 ms, when less was being compiled, so that is no proof.
It also needs a window above 2,048 lookups, since two such intervals make a round trip. It is the first thing to try again.

## 8 ms, and passes of 3 ms

`mass-reset --networks 40000 --duration 2` on 32 idle cores, in three labs. A throwaway build changed the constants between phases, in a different order in each lab. The virtual CPUs waited 8 to 12 s for their host in each, and no verdict was wrong.
Each row has six phases at 2,500,000/s. The means leave out three phases in which the hosts' kernel time tripled or their pauses exceeded 800 ms.

| Longest interval, least busy share | Window | New updates in a pass | Hosts, µs a question | Relays | In time, % | p50, ms |
|---|---|---|---|---|---|---|
| 4 ms, 25% | 2,048 | 1 ms | 7.02 | 1.18 | 96.4, 98.6, 98.7, 99.7, 99.7, 100 | 12 to 40 |
| 8 ms, 15% | 8,192 | 1 ms | 6.81 | 1.14 | 98.3, 98.3, 99.2, 99.5, 100, 100 | 21 to 46 |
| **8 ms, 15%** | 8,192 | **3 ms** | **6.43** | **1.08** | 84.2 (left out), 99.5, 100, 100, 100, 100 | 19 to 40 |
| 16 ms, 10% | 8,192 | 6 ms | 6.35 | 1.04 | 93.5 and 94.1 (left out), 96.5, 100, 100, 100 | 38 to 60 |

A saturated loop always has a task, so it never pauses; there the length of a pass sets the batch. An earlier trial of 3 ms by itself had shown no gain ([bytes-and-threads](bytes-and-threads.md#what-failed)).

| 300,000/s, one phase in each lab | Hosts, µs a question | Relays | p50, ms | p99.9, ms |
|---|---|---|---|---|
| 4 ms, 25% | 19.6, 18.9, 18.2 | 5.2, 5.5, 4.9 | 2.1 to 2.3 | 44.8 and 28.4 with pauses, 10.2 without |
| 8 ms, 15% | 15.0, 15.9, 14.4 | 3.7, 3.7, 3.4 | 2.9 to 3.6 | 10.1, 11.9, 9.1, all without pauses |

So the longer interval costs a millisecond at the median and nothing in the tail, which collections set. **A window that starts at 8,192 failed the overload tests:** its first burst kept slow relays late.
It starts at 2,048, and grows beyond that only to what one relay grants and delivers in time. The table's runs had the fixed window.

**A host of 2 cores lost by the longer pass.** `bench host-overload --networks 3000 --hosts 2 --duration 2` on a busy machine, with 130,000 updates/s as the first flood:

| Interval, pass | In time, % | Host, µs an update |
|---|---|---|
| 8 ms, 3 ms | 95, 90 | 12.2, 12.0 |
| 4 ms, 3 ms | 90 | 12.8 |
| 4 ms, 1 ms | 100, 100 | 11.1, 10.9 |
| 8 ms, 1 ms | 100 | 9.5 |

The cause was not traced. So a loop that also reads the streams, as on a small host, keeps 1 ms. That has a price: at 1,300,000/s the small routers had 95 to 99% in time in the first row and 89 to 94% in the third.
The last row did not run at that rate.

## Wrong guesses: pacing caused none of the three misses

| Goal | Now | What stands in the way |
|---|---|---|
| A twentieth of a core at 700/s | 0.20 and 0.26 cores; before, 0.26 to 0.30 under a profiler | The loops take 0.2 cores and never pause. System calls are 53% of that, and most of them is waking a halted virtual CPU: an update that needs a question wakes a loop up to five times, for its stream, two hand-offs, the answer and the lookups' timer. The process's periodic tasks take 0.025 cores. A C program that only reads and writes an update's four messages, without TLS, needs 43 µs on this machine. The goal leaves 35 µs an update, which needs batches of about 15 ms, against a median of 0.4 ms now and a goal of 10 ms for the tail |
| Less than 25 µs a question at low rates | 21 to 28 µs at 300,000/s on 32 cores | A loop gets about 10 updates a millisecond. Pacing changed the cost at that load by under 5% |
| p99.9 of 10 ms at 300,000/s | 11, 14 and 20 ms in three labs, and 72 to 303 ms in three whose hosts paused for 71 to 129 ms | The p99 of the first three was 8 to 11 ms. On 10 cores at the same load for each core, the p99.9 was 5 to 6 ms in the three phases without a collection and 5 to 11 ms in those with one of 7 to 9 ms, paced or not |

Those 32-core phases followed four overloads in the same lab, so the heaps were full of garbage.
