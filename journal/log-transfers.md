# Large messages between replicas

**Problem.** Raft's timeouts assume that a message takes no time. With one connection to each peer, a transfer of over 1.5 s cost the leader its majority:
see [the backlog](bug-backlog-livelock.md) and [slow links](bug-slow-links-lose-leader.md).

**Invariant.** A replica that transfers data counts as alive, and nothing large delays a heartbeat, a vote or a read of the index.

| Option | Verdict |
|---|---|
| Smaller batches | Not enough: one record has 1 MiB, and a snapshot is one message |
| Longer timeouts | Slower failover, and still wrong for some link |
| Frames that interleave on one connection | A new protocol version, and the socket's buffer still delays them |
| Several transfers in flight | Fills a long link better, but a follower syncs each one apart, so a slow disk loses its batching. Not built |
| **Three connections, one transfer at a time, and heartbeats in place of retransmissions** | Chosen. It uses only messages that 0.5.0 understands, so it needs no feature level |

- Up to 16 KiB of entries stay on the control connection, so a quiet log sends what it sent before.
- A transfer ends with its response. If a heartbeat that was sent after its delivery is answered first, the follower has dropped it, and it is repeated.
- A batch holds what the last transfer moved in a second. A fixed 1 MiB would allow only 4.5 MiB/s at 220 ms, and a fixed 4 MiB would hold back a commit for 14 s at 300 KB/s.
- Heartbeats could keep a leader whose large packets never arrive. They stop after three failed transfers to a follower that answers them.
- The connections reorder messages, which Raft tolerates. A late transfer can give `VoteFence` an old token, which only drops a vote request.
- Snapshots are encoded, and their blocks fetched, outside the Raft thread. Installing one still occupies it.
- A fetch of up to 5 MiB had 30 s, so below 170 KB/s it never ended. The timeout now applies to the source's disk.
- A lagging follower no longer compares its chain head, which read up to 1 MiB from each voter every 2 s.

**Tests.** `SlowResourcesTest` was written first, and each of its faults except `KILL_DURING_SNAPSHOT` has failed without the fixes. `TransferControlTest` has the rules above.

## Cost

`hopproof bench log-load --networks 20000 --rate 2000 --duration 8`, three runs each, alternately, at a load average of 45 to 85 on 32 cores. The noise
exceeds any difference, and the offered rate is below the limit. The highest rate, and 5,000 changes a second at 100,000 hosts, need a quiet machine.

| | 0.5.0 | Now |
|---|---|---|
| Commits a second | 1,956; 1,995; 1,990 | 1,993; 1,996; 1,991 |
| Their median, ms | 35; 14; 19 | 18; 16; 25 |
| Their 99th percentile, ms | 717; 27; 105 | 64; 50; 405 |
| Register writes a second | 1,993; 1,988; 1,994 | 1,995; 1,996; 1,992 |
| Their median, ms | 20; 21; 25 | 18; 21; 182 |
| Their 99th percentile, ms | 66; 170; 115 | 305; 72; 555 |
| Creating all registers, s | 7.8; 1.7; 3.2 | 2.8; 2.9; 3.9 |

A follower receives at most 4 MiB, or one entry, in a round trip.

## Upgrade from 0.5.0

Three replicas were upgraded one at a time while hosts of 0.5.0 wrote 7,064 small and 357 large records. A new follower missed 130 large writes under
an old leader, and an old follower as many under a new leader, each over a snapshot interval. No write failed, the longest pause was 1.6 s, hosts with
erased disks read back their last acknowledged values, and `audit` passed. One run.
