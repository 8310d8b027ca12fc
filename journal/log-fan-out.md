# Bulk appends and syncs for 1,000 hosts

**Problem.** Starting a federation appends about 80,000 signed commands, and then every host fetches about 5 MB at once.

**Signatures.** One verification takes about 105 µs, so 80,000 cost 8 core-seconds, and 42 if each of five replicas verified them.
A command carries its signer's key. The replica that receives it verifies it, in parallel and without state; the state machine only
compares keys. Since hosts spread over the replicas and followers forward to the leader, the work spreads too. Admissions are signed
2,048 at a time. The chain hashes the signatures separately, so a mirror checks the chain without receiving them: 45 bytes for a
commitment in place of 109. A native Ed25519 (41 µs) was not worth another native library for a step that runs once.

**Measured** with `bench log` (8 hosts, 3 replicas), one run each, on 32 cores shared with other builds (load average 55 to 80):

| Networks | Admit | Bind | Commit | One commit | Failover | Restart |
|---|---|---|---|---|---|---|
| 40,000 | 1.2 s | 3.1 s | 1.2 s | 4.6 ms | 1.5 s | 1.1 s |
| 100,000 | 2.4 s | 4.1 s | 2.6 s | 7.2 ms | 1.8 s | 1.6 s |

**1,000 hosts.** The first attempt ran 1,000 full clients in the replicas' own process and lost its leader repeatedly. Since that
shares one heap with 1,000 directories being decoded, it says little, and `bench log` now stops at 200 hosts. A throwaway driver then
opened 1,000 TLS sessions that discard their responses, against five replica processes, each pinned to one (shared) core with a 1 GiB
heap. One run each, at load averages of 90 to 110, so small differences mean nothing:

| Version | Connect and fetch 40,000 members | 80,000 commands | Catch up on them | Leader lost | Client timeouts |
|---|---|---|---|---|---|
| Shared event loops | 10.0 s | 7.1 s | 6.1 s | yes | 1,074 |
| Replicas' connections on their own loop; 8 large responses at a time | 4.4 s | 5.9 s | 3.8 s | no | 441 |
| The event loop reads between two large responses | 7.4 s | 6.9 s | 4.7 s | no | 222 |

The two changes of the second row were not measured apart. The third removed the timeouts during the catch-up; its longer times are
within the noise. The remaining timeouts occur while 200 connections reach each cold replica at once, and the retries succeed. Unchanged syncs ran at about 20,000/s over the five cores, ten times what
1,000 hosts send. Each replica stayed near 520 MB, because a snapshot is encoded once and encrypted in 64 KiB chunks as sockets drain.

**Timeouts.** A fixed timeout for a request is either too long for failover or too short for a snapshot on a slow link. A working
replica therefore sends a progress frame every 300 ms, and the client times out on silence.
