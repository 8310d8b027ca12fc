# Benchmark workloads

Timings here were taken on a shared 32-core machine at a load average of 60 to 90. They check the benchmarks, not the
product.

## Problem

The load generator shares the machine with the hosts, and its own pauses count as latency. It must hold tens of millions
of updates, check each verdict, and be compiled before the first measured update, without warming what is measured.

## Decisions

**Five primitive arrays in send order.** An `Update` object per route would be over 300 bytes in three objects, so
5,000,000 of them are 1.5 GB for the collector to trace (estimate). With `UpdatePlan`, the whole heap of the load
generator was 0.42 GiB at the end of a 5,000,000-update phase, and it spent 0 ms in garbage collection during it.

**Expected verdicts are computed beforehand**, one byte each (5,000,000 in 0.4 s). The full check of citations looks up
several policies per result, so it is sampled above 50,000 updates/s. `hub-change` runs it on every result, because there
the right verdict depends on the cited epoch.

**One origin per update in `mass-reset`.** A real table has about 0.04 new hops per update, so the cache would hide the
question path. Distinct origins approach 1.0 as a router's table nears all origins, since the transit links are then
shared by more routes. Capping a router at half of the origins gave 1.37 at 300,000/s (200 routers, 7,500 routes each) and
1.15 at 1,000,000/s (250 routers, 20,000 each).

**Warm-up on reserved verifiers.** The options, of which only the last was built:

| Option | Drawback |
|---|---|
| Paths of unlisted ASNs | The results carry no citations, so the decoder is compiled for the wrong branches |
| A second small lab | Leaves the hosts untouched, but a one-core worker cannot run it |
| One reserved verifier per host, 64 origins | Also exercises the hosts' code for cached answers; `--warm-up 0` shows the difference |

**Workers derive a change's epoch from the schedule.** In `hub-change` only the hub's worker sees the acknowledgement.
Every worker learns the initial epoch from one verdict and counts ages from the scheduled submission, which is stricter
than the promise by the commit latency. The hub's worker fails the run if an acknowledged epoch is not the scheduled one.

## What failed

- `question-flood` first counted one question for a transit link, expecting only the customer to be asked. The hosts'
  counters showed 2.00 per update, 35% more than planned at 2,000 networks: a path of one hop gives no hint of its direction.
- The first `hub-change` run reported 2,659 wrong verdicts, all the benchmark's fault. Warm-up routes had the same route
  ids as the measured ones, so their pushed verdicts were checked against other paths.
- The two halves of `reset-failure` also shared route ids, so a route could replace another before its verdict. A test that
  adds up decided and missed updates found it, 6 short of 2,218.
- `hub-change` first sent its other traffic through the threads that also check 1,285,000 pushed verdicts within 2 s. Its
  p99 was 344 ms beside a p90 of 3 ms. The traffic now has its own threads and connections. The repeat ran at a load
  average above 100, so how much of that stall was the load generator's is not established.
