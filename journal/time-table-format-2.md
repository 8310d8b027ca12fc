# Where the time goes with format 2, the private record and reads through relays

**Questions that one machine cannot answer.** Do 100,000 networks start on hundreds of hosts when each writes a record, and hosts read the log through relays?
Format 2 halves the relays' bytes: which resource ends the main job now, and at what rate? The layouts are those of [time-table.md](time-table.md), so that the figures compare.

## 100,000 networks on 500 machines

Commit b77f9278: 427 hosts of 2 cores with one standby for each network, 70 relays of 3 cores and 3 replicas of 4, in one site. `mass-reset` for 5 s, with cold verifiers, link tokens and sealed answers.
We asked for 500 machines, to keep the layout. Each row is one run, and no verdict was wrong. The hypervisor withheld 8 to 14% of the time.

Half of the machines were ready after 87 s, 90% after 127 s and the last after 228 s; the last were relays, which each fetched 2,352 MB. The 100,000 first records took until about second 85.
Meanwhile the log changed its leader once, followers lost sight of it several times, and hundreds of syncs timed out. The replicas' machines lost 21 to 44% of their time to the hypervisor in the later phases.

The relays' links allow 70 × 1,765 Mbit/s ÷ (1.21 answers × about 410 bytes) = **31,000,000 updates/s**, twice as much as with format 1. The hosts' cores would allow 350,000,000.

| Updates/s | Least time, s | In 200 ms | With format 1 | p50, p99, p99.9 ms | Finished, ms: half, 90%, last | µs a question: hosts, relays | Of the last 42 hosts, less CPU time |
|---|---|---|---|---|---|---|---|
| 300,000 | 0.08 | 99.79% | 99.95% | 8.2, 68, 299 | 5,006, 5,019, 5,144 | 219, 44 | 35 |
| 2,000,000 | 0.4 | 99.21% | 99.69% | 8.5, 145, 506 | 5,010, 5,022, 5,220 | 58, 11 | 34 |
| 8,000,000 | 1.3 | 97.1% | 95.4% | 12, 303, 758 | 5,014, 5,039, 5,679 | 26, 4.6 | 34 |
| 12,000,000* | 1.9 | 96.0% | 87.8% | 15, 289, 954 | 5,018, 5,060, 5,361 | 19, 3.3 | 38 |
| 16,000,000* | 2.6 | 92.6% | 65.5% | 19, 391, 2,425 | 5,020, 5,086, 5,677 | 16, 2.8 | 40 |
| 20,000,000* | 3.2 | 83.5%, or **16,700,000/s** | | 41, 350, 926 | 5,030, 5,139, 5,755 | 15, 2.5 | 41 |
| 33,000,000 for 3 s* | 3.2 | 49.8%, or 16,400,000/s | 7,900,000/s | 98, 334, 1,286 | 3,171, 3,219, 3,573 | 15, 2.3 | 34 |

\* At least one load generator started 1 to 3 s late, so the benchmark reports the phase as failed.

| Updates/s | Loops of | Computing | Sending | Disk | Waiting for: a core | Answers | A batch | Work | Machines: user, kernel, idle, stolen |
|---|---|---|---|---|---|---|---|---|---|
| 300,000 | Hosts | 5 | 3 | 0 | 5 | 34 | 0 | 53 | 14, 11, 62, 12 |
| | Relays | 11 | 9 | 0 | 9 | | 3 | 69 | 11, 19, 53, 17 |
| 8,000,000 | Hosts | 13 | 4 | 0 | 19 | **44** | 5 | 16 | 30, 18, 40, 11 |
| | Relays | 26 | 15 | 0 | 13 | | 30 | 16 | 19, 28, 37, 16 |
| 20,000,000 | Hosts | 21 | 4 | 0 | **31** | 15 | 14 | 16 | 47, 21, 24, 7 |
| | Relays | 42 | 20 | 0 | 15 | | 9 | 15 | 27, 32, 27, 14 |

**No rate passed, although the peak rose from 10,450,000 to 16,700,000/s and holds at twice that load.** The misses at low rates are a tail: 12 machines had all of them at 300,000/s, and 26 at 2,000,000/s.
The worst were of two kinds:

- Starved: the hypervisor withheld 33 to 74% of their time.
- Still compiling: 6 to 10 s of compilation in a phase, against a mean of about 1 s. Three of them were also the last to plan their load. We guess that slow machines reach the warm-up's time limit; their logs were not kept.

Both kinds have a healthy standby, so repeating overdue updates there is the next step. At the peak the hosts' loops wait for a core longer than they compute, behind the tunnels, the load generator and the compiler.

## 48 hosts, side by side

40,000 networks without standbys, commit 2974f364 and then 0.4.0 on the same machines; **one run each**, and the second lost more time to the hypervisor (9 to 15% against 5 to 7%). Cells are the share in 200 ms, in percent.

| 8 relays | 225,000/s | 900,000/s | 1,350,000/s | 1,800,000/s | 2,700,000/s | Hosts' µs a question: at 225,000/s, at 1,800,000/s |
|---|---|---|---|---|---|---|
| 0.4.0 | 99.81 | 97.9 | 93.7 | 82.3 | 38.8 | 59, 20.4 |
| 2974f364 | 99.999 | 99.999 | **99.985** | 99.79 | 89.0 | 85, 15.7 |

The first phase costs more than before: the hosts compiled for 102 s in it, against 28 s.

**A wrong guess: half the bytes did not double what two relays carry.** Offered 200,000, 300,000, 450,000, 600,000 and 1,200,000/s, they gave 194,700, 174,200, 213,000, 275,900 and 209,900/s in time,
about as with format 1. At 600,000/s their loops computed or sent for 68% of the time and waited for a core for 24%, and their machines lost 22% to the hypervisor. No run has separated the machines from the relays' estimate of their links.
