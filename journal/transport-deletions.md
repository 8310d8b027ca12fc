# Deleting transport mechanisms

## Problem

Many timers shaped the latency of a live question. With sealed answers most questions never leave the verifier's relay, so each mechanism was tried for deletion.

| Commit | Change |
|---|---|
| bd235f7 | Deletes the avoidance of slow relays |
| 8e9671a | Deletes the announcement of outcomes for prefetching |
| 590af26 | Merges timeouts into `Timing`, and starts each destination at a fixed event loop instead of a random one |
| 1da2415 | Deletes advance probes and advance sessions |

The module's named timeouts and intervals went from 27 to 15, the new lookup timeout included. The goal was half.

## Measurement

`bench mass-reset --condition live-only --seed 7301 --rate 300000,1000000,1500000 --duration 3 --warm-up 2`, on a VM of 32 cores, with 40,000 networks,
cold verifiers, link tokens and no sealing. The builds ran alternately, three times each, with no wrong verdict. "After" is 14458de, "before" is that without the
four commits, and "unpaced" is 14458de without `PacedIoHandler`.

| | Before | After | Unpaced |
|---|---|---|---|
| 300,000/s, % in time | 100, 100, 100 | 100, 99.26, 100 | 99.91, 97.41, 100 |
| There, median in ms | 6.6, 5.2, 5.1 | 17, 39, 19 | 23, 21, 13 |
| There, p99.9 in ms | 89, 39, 38 | 113, 226, 99 | 168, 270, 136 |
| 1,000,000/s, % in time | 38.3, 95.2, 98.9 | 47.1, 36.5, 48.8 | 50.4, 51.1, 59.0 |
| There, µs of CPU for each question | 27.5, 19.7, 19.2 | 23.8, 25.3, 24.2 | 22.6, 22.8, 22.7 |
| 1,500,000/s, % in time | 39.9, 67.4, 71.8 | 38.2, 14.7, 20.9 | 23.4, 25.4, 37.3 |

The VM was contended: its CPUs waited 128 to 198 s for the physical ones in a run of "before", and 224 to 361 s on average in a run of the other two.

## Findings

- **The guess that the deletions cost nothing is not supported.** Together they lose in every run at 300,000/s and 1,500,000/s. No commit was timed by itself, so the cause is not known,
  and neither is the contention's share. Each commit needs its own run on a quiet machine. Stripped routes were not measured.
- **Paced polling stays.** It has the lower p99.9 at 300,000/s in each of the three pairs, although the ranges overlap, and [critical-path.md](critical-path.md) has its earlier gain.
  At 1,000,000/s, which was past capacity, unpaced polling decided more.
- No build met 1,500,000/s with live questions alone.

## Sessions in advance are back

Without them, the first full table of a host that asks live costs a key agreement at both ends for each prover. `bench relays --hosts 4000 --relays 2` offers one route from each network.
Each row is one run on a shared machine, whose load average was about 35 and 18.

| Build | Decided in 200 ms | Hosts asked |
|---|---|---|
| Release 0.2.0 ([relay-sizing.md](relay-sizing.md)) | 100% | 4,000 |
| Sessions at the first question | 0%: 2,263 refused and 1,732 timed out | 634 |
| The monitor contacts 160 hosts a second, and the table follows that | 100%; p99.9 of 47 ms | 4,000 |

An upgraded federation does not seal, so it would have lost this. Unlike in release 0.2.0, a start does not wait for the sessions: among 40,000 hosts they take 250 s, and a table before that may miss.
The cursor keeps no state for a probe. It returns to each host that has not replied, which also covers restarts.

## Datagrams stay

Two sites of two hosts and two relays each ran in two network namespaces, with 80 ms, 0.1% loss and 1,500-byte packets between them. `deploy bench mass-reset`, 3,000 networks, 12 s a phase,
three alternating runs, no wrong verdict. Commit b4d4b7b (branch `tcp-only`) has the switch and the scripts. The machine was oversubscribed, with a load average of 34 to 89 on 32 cores.

| Decided in time, % | Datagrams | TCP with BBR | TCP with CUBIC, once |
|---|---|---|---|
| Live only, 2,000/s | 99.987, 100, 99.991 | 99.25, 99.54, 98.15 | 87.7 |
| Live only, 20,000/s | 99.997, 99.965, 98.99 | 96.9, 90.4, 62.3 | 19.5 |
| Stripped, 2,000/s | 100, 99.995, 99.991 | 99.87, 99.86, 99.91 | |
| Stripped, 20,000/s | 98.3, 99.999, 99.993 | 87.0, 97.7, 99.2 | |

Datagrams win all twelve pairs. The guess was that sealed answers and BBR had made them unnecessary, but with stripped routes 30% of the questions are live, and one lost packet still delays all behind it.

## Counting the timing constants

The count is of the `static final` fields in the main code of the transport and the relay that set a timeout, an interval or a threshold of time, derived ones included. It leaves out field offsets, the bounds of
a setting or a wire field, sample counts, work for each tick, and `net`. This lists the candidates: `git grep -E 'static final (Duration|\w+ \w*(MILLIS|NANOS|SECONDS|TICKS))'`.

| Commit | Transport and forwarding | Only for bundles | All |
|---|---|---|---|
| d5cba5a, release 0.2.0 | 40 | | 40 |
| 6cfa418 | 27 | 10 | 37 |
| 8c7b59c | 20 | 5 | 25 |

**The goal of 20 is met only without the bundles**, which 0.2.0 did not have. The last step deleted no mechanism: it gave constants with one purpose one definition in `Timing`, and changed one value, the
longest round trip of a bundle's source, from 400 to 500 ms. Those that remain have different values, and most were tuned on separate machines, so they were not merged without a measurement there.
