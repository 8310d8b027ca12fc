# Where the time goes with repeated updates and the new warm-up

**Questions that one machine cannot answer.** On 500 machines no rate passed, because of hosts that were starved or still compiling ([time-table-format-2.md](time-table-format-2.md)).
Does one pass now that routers repeat overdue updates at the standby? What do live questions take there, and what happens when hosts, relays and the log's leader fail at the peak?

## The run

Commit 08ad4757, 100,000 networks with one standby each, in the layout of the earlier runs: 427 hosts of 2 cores, 70 relays of 3 and 3 replicas of 4, in one site, with 1,500-byte packets.
`mass-reset` for 5 s, in the table's order, with cold verifiers, link tokens and sealed answers. Each row is one phase, and no verdict was wrong.
**The hypervisor withheld 5 to 8% of the time, against 8 to 14% in the previous run,** so part of the gain may be the machines. No run separates the repetitions from the other changes.

Half of the machines were ready after 62 s, 90% after 78 s and the last after 144 s, from 87, 127 and 228 s. The least times are those of the relays' links at 1,765 Mbit/s; the hosts' cores would need a thirteenth of that.

| Updates/s | Least time, s | In 200 ms | Previous run | p50, p99, p99.9 ms | Finished, ms: half, 90%, last | µs a question: hosts, relays | Repeated | Misses while their load generator stalled |
|---|---|---|---|---|---|---|---|---|
| 300,000, the first traffic | 0.1 | 100% | 99.79% | 5.0, 25, 67 | 5,003, 5,007, 5,034 | 145, 30 | 0.02% | |
| 2,000,000 | 0.4 | 99.915% | 99.21% | 5.4, 34, 181 | 5,005, 5,010, 5,075 | 43, 7.2 | 0.11% | 89% |
| 5,000,000 | 1.0 | 99.978% | | 6.9, 45, 136 | 5,006, 5,015, 5,198 | 25, 3.6 | 0.14% | 78% |
| **8,000,000** | 1.5 | **99.905%** | 97.1% | 8.4, 56, 197 | 5,009, 5,018, 5,076 | 19, 2.7 | 0.22% | 99% |
| 12,000,000 | 2.2 | 99.61% | 96.0% | 11, 90, 483 | 5,012, 5,023, 5,196 | 15, 2.1 | 0.42% | 87% |
| 20,000,000 | 4.2 | 91.8%, or **18,350,000/s** | 16,700,000/s | 28, 322, 1,729 | 5,026, 5,079, 6,827 | 11, 1.6 | 6.5% | 36% |
| Live only, 300,000 | 0.5 | 98.2% | | 45, 193, 230 | 5,041, 5,058, 5,205 | | 7.6% | 4% |
| Live only, 1,000,000 | 1.4 | 84.8% | | 79, 205, 260 | 5,094, 5,111, 5,173 | | 6.9% | 0.3% |
| 33,000,000 for 3 s | 3.6 | 41.8%, or 13,800,000/s | 16,400,000/s | 123, 420, 709 | 3,198, 3,269, 3,690 | 10, 1.3 | 12% | 29% |
| 5,000,000; 22 hosts, 2 relays and the log's leader pause after 1 s | 1.0 | 99.966%; the paused hosts' routers 100% | | 7.2, 38, 121 | 5,008, 5,016, 5,061 | 26, 3.6 | 0.22% | 84% |

| Updates/s | Loops of | Computing | Sending | Disk | Waiting for: a core | Answers | A batch | Work | Machines: user, kernel, idle, stolen |
|---|---|---|---|---|---|---|---|---|---|
| 8,000,000 | Hosts | 11 | 4 | 0 | 13 | **40** | 18 | 13 | 26, 18, 47, 7 |
| | Relays | 20 | 14 | 0 | 7 | | **58** | 2 | 12, 28, 50, 10 |
| 20,000,000 | Hosts | 14 | 3 | 0 | **25** | 6 | 22 | 30 | 46, 24, 24, 6 |
| | Relays | 24 | 16 | 0 | 8 | | 27 | 26 | 21, 32, 41, 6 |
| Live only, 1,000,000 | Hosts | 16 | 4 | 0 | 12 | **34** | 28 | 6 | 24, 18, 49, 8 |
| | Relays | **34** | 21 | 0 | 20 | | 22 | 3 | 20, 43, 28, 9 |

**8,000,000/s has 99.9% in time, narrowly; the goal of 20,000,000 is missed.**

- **Up to 12,000,000/s the misses are the measurement's own tail.** They were on 5 to 16 machines, of which the worst lost 50 to 67% of their time to the hypervisor. A router's load generator shares such a machine, and sends late.
  Of the last 42 hosts, 31 to 37 had less CPU time than the others.
- **At 20,000,000/s the hosts compile.** They did so for 706 s in that phase, against 242 s in the one before, and 1,539 s of CPU time in all. Compilation time includes its waits for a core. 63% of the misses were in the first second, and 3% in the last.
  That was their first overload, which the warm-up never runs. It is the next thing to fix.
- **Past the capacity, the rate in time fell by a quarter,** where it held in the previous run. The repetitions and the 4,190 switches of hosts are the suspects ([repeated-updates.md](repeated-updates.md)).
- **Live questions miss both goals, and are no better than with 0.4.0** (46 ms and 99.5% at 300,000/s, with 40,000 networks). The 59 machines of [live-questions.md](live-questions.md) had predicted 23 ms and 99.98% at 1,000,000/s: a wrong guess.
  Here every lookup misses first, 100,000 networks need more questions, and the relays are a mesh of 70. 94% and 98% of the misses were in the first one and two seconds, and at 300,000/s that includes every pair's key agreement. The phases also followed an overload.
  Routers repeated 7% of the updates, which may have added to it. None of these causes was measured apart.

## The largest network fails

`transit-failure --rate 5000000` followed on the same machines. 427 routers loaded 5,000,000 routes at 500,000/s, with 99.990% in time; one load generator started 57 ms late, so the benchmark reports that phase as failed.
The failure was 403,000 announcements and 311,000 withdrawals in 84 ms. Half of the hosts had finished after 88 ms, 90% after 100 ms and the last after 162 ms. All backup paths were in time, with a p99.9 of 89 ms.
The report counts 2.4 and 3.6% of the two rounds of path hunting as late, although its highest latency for them is 86 ms. We have not explained that; the next round may have replaced those routes before their verdict.
The phase is too short to load these machines: it needs larger tables.
