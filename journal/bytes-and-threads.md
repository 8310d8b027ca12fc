# The cost of moving a question's bytes

## Where it went

A profile of every process of `mass-reset --networks 20000 --hosts 1 --relays 1 --rate 600000` at 264b98f5, on 10 EPYC (Zen 5) cores of a busy machine. The product needed 10.5 µs a question.

| Part | µs a question | Of which |
|---|---|---|
| The host's links | 1.05 | TLS 0.3, system calls 0.25, sleeping and waking 0.15, the frame decoder's copies 0.1 |
| The host's streams | 0.9 | The stream loops 0.4, pending announcements 0.15, parsing 0.1 |
| The relay | 1.3 | Finding 0.5, copying 0.25, TLS 0.15, system calls 0.25 |
| The load generator | 0.95 | Cache misses in its own arrays 0.2, TLS and system calls 0.25, checking citations 0.15 |

AES-GCM itself is 0.07 µs at each end. BoringSSL already uses VAES, so there is no cheaper cipher path. Each verifier loop already owns its links, so no answer changes threads.

## The roofline of a lookup

C on the same machine, in ns, for batches of 42 random addresses.

| Memory | Dependent load | Independent load | Copy of 380 bytes | After a load of its first line | After a load of each line | After a prefetch instruction for each |
|---|---|---|---|---|---|---|
| 800 MB, pages of 4 KiB | 376 | 21 | 191 | 132 | 145 | **58** |
| The same, huge pages | 193 | 14 | 130 | 116 | 107 | 56 |

Java has no prefetch instruction, so its limit is the copy's 130 ns and 21 ns for each level of the index. A model of the lookup in Java took 240 to 320 ns with a direct buffer for each bundle,
and 170 to 250 ns with an array on the heap. The lab needs over twice that, beside hosts that saturate the same memory.

## Changes

Shares are of all samples, of which 1% is about 0.12 µs. Labs on this machine differ by more than any of these changes, so the profile is their only separate evidence.

| Change | Before, % | After, % |
|---|---|---|
| `FrameSplitter` copies only a frame that spans two reads | 0.8 | 0.35, with half the bytes of format 2 |
| The relay's stages: one miss in each loop, a second interpolation, and batches cut to a TLS record in advance | 3.9 | 3.8 at 17% more lookups a second, or about 0.07 µs less |
| Pending announcements in a list, found by interpolation | 0.8 | 0.9 at saturation: **no gain shown** |
| A stream session is created on the loop that writes it, against false sharing | 0.65 to 0.95 | 1.2 at saturation: **no gain shown** |
| The load generator derives a result's due time from its index | 1.4 | Not separable: the profile now attributes 2.2% to a method that never runs |
| Twice as much heap is touched before a mass reset | Pauses of 97 to 142 ms once it grew | Not timed by itself |

## What failed

| Guess | Result |
|---|---|
| The odd hot spots are G1's write barriers, whose fence would serialize the misses | With the parallel collector the same methods were as hot. They are cache misses, attributed to the next line with debug information |
| A relay needs more event loops | With twice as many on 32 cores, a lookup cost 1.6 µs in place of 1.25, and fewer updates were in time |
| The window of 2,048 lookups limits a faster verifier | Saturated loops waited for answers for 1% of the time with either 2,048 or 8,192 |
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1` with a `top_pad` of 64 MiB) | Relays needed 1.20 and 1.23 µs, against 1.30 and 1.25. Within the spread |
| Slices of 3 ms for new updates | Half the wait for a core, and the same share in time |
| `PerMethodTrapLimit=1` | 5% less CPU time once compiled, and 27 s of compilation in the first reset, which fell from 85% to 56% in time |
| `-XX:-UseInterpreter`, which turns off only the traps of untaken branches | 7.8 µs against 5.2 at the host, in one lab each on a loaded machine. It also inlines cold calls |

## What stands in the way

**The relay misses its goal of 0.3 µs for a lookup: it needs about 0.7,** of which the copy is 0.25. A flat index was not built. Each bundle is a buffer of its own, so an index still leads to that buffer's object.
The `Bundle`, its buffer and the directory's index cost 0.2 µs together. To remove the first two, small bundles must share a few large buffers, which needs an allocator of our own, for 2 to 3% of a question.

The hosts' streams and links are at about 1.6 µs at saturation, against 1.1 with the relay's I/O. Two parts could go:

1. In a reset's first second every update passes its session's `FrameQueue`, a copy to cold pages and back, which is 3% of all time. A queue of references into the batches would avoid the copy, but pin them.
2. An answer is copied five times in user space: three times by TLS, into the heap, and into the batch that checks it. The last two are under 0.05 µs.

## Next

1. An interval of 8 ms with a window of 8,192, alternating with the present one ([pacing.md](pacing.md)).
2. The two items above, then shared buffers for bundles.
