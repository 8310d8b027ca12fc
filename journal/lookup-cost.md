# The CPU time of a lookup

## Problem

A lookup cost the host about 1.5 µs in sockets and TLS, and the relay 1.5 to 1.9 µs. The goals were 0.7 and 1.0 µs.

## Roofline

For 608 bytes, on a busy VM with Zen 4 cores. The loads are timed in C, in 1 GB of 4 KiB pages. The other rows are shares of a profile at 256 lookups a batch.

| µs | Relay | Host |
|---|---|---|
| Three independent loads: index, bundle, id | 0.11 to 0.16 | |
| Copy of a random answer | 0.15 to 0.20 | |
| AES-GCM | 0.07 | 0.07 |
| BoringSSL's copies | 0.06 | 0.05 |
| The kernel's TCP and its copy | 0.29 | 0.19 |
| Sum | 0.7 to 0.8 | 0.3 |

A batch also costs each end 15 to 60 µs for system calls and wake-ups, so small batches cannot come near these sums. No lookup changes threads within a process.

## Each change by itself

`LookupMeasurement` runs a real endpoint against a relay with 1 GB of bundles, one batch of 256 at a time. Commit 23e2fe0 (branch `lookup-variants`) switches between the variants in one process,
41 rounds each. The figures are differences of medians in two to five processes on a busy machine, in ns a lookup.

| Change | Host | Relay | Outcome |
|---|---|---|---|
| One write for a batch, in place of one for each 64 KB | −115 to −135 | −145 to −170 | Kept |
| Prefetch only an answer's first cache line | | −30 to −75 | Kept |
| Prefetch three lines of ids | | −40 to +80 | No gain |
| Prefetch all lines, unrolled | | +155 to +170 | Lost |
| Prefetch through Netty's `ByteBuf` | | +65 | Lost |
| Prefetch all lines by address | | −160 to −200 | Not shipped: it gains about 100 more than the first line alone, and needs `Unsafe` |

Three more were compared between processes, which cannot show less than about 100 ns:

- A frame of results is one TLS record. Kept, since the handler now has no loop over frames. No gain of its own showed: the reads still split frames at 64 KB.
- Copying only the frame that spans two reads (69decd8, branch `lookup-decoder`): 851, 871 and 780 ns at the host, against 851, 890 and 777.
- Reads of 256 KB, and glibc's tunables for huge pages and `rep movsb`: no gain.

**The guess that more prefetching helps was wrong.** The unrolled `ByteBuffer` loads gained 85 ns in one run without `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, so those options probably make each bounds check too long for the misses to overlap.

## The kept changes together

Commit 6d398b4 (branch `lookup-candidate`) against 556a667 (`lookup-baseline`), which reverts them. Three alternating runs on a quiet VM of 32 Zen 3 threads.
The lab is `bench mass-reset --networks 10000 --hosts 4 --rate 2000000,2000000 --duration 2`, with a new seed for each run; its rows have the median and range of six phases.

| µs | Before | After |
|---|---|---|
| `LookupMeasurement`, batches of 256: host | 0.91, 0.84, 0.79 | 0.83, 0.68, 0.70 |
| Relay | 1.42, 1.39, 1.39 | 1.32, 1.05, 1.17 |
| Batches of 64: host | 1.55, 1.62, 1.56 | 1.63, 1.30, 1.48 |
| Relay | 2.07, 2.16, 2.12 | 2.12, 1.70, 1.88 |
| The lab's relays, for a question | 1.64 (1.59 to 1.71) | 1.50 (1.43 to 1.52) |
| The lab's hosts, all work | 9.7 (9.5 to 11.3) | 10.2 (9.6 to 10.5) |

**The relay misses its goal, and the host meets its own only with full batches.** The lab's hosts show no gain: their median is higher, within ranges that overlap.
