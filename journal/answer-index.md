# A flat index of the relay's answers

## Problem

Finding an answer took 34% of a relay's event loop, or 0.45 of 1.3 µs a lookup. It followed six dependent loads: the directory's index, the array of bundles, the `Bundle`, its buffer object, the id, and the answer.
Batches overlapped each level, but every level still cost 40 to 100 ns.

## Design

`AnswerIndex` is one `long[]` on the heap, which has huge pages. A slot of 16 bytes holds a keyed 64-bit fingerprint of prover, epoch and id, and the answer's network and offset. The `Bundle` and its ids are no longer read.

- **It may leave entries out.** A lookup that it does not find searches the bundles as before. So probes stop after 16 slots, a removal needs no tombstone, and the table stops growing at a twelfth of the heap.
  A member that chooses its ids can lengthen no probe.
- **Readers validate a `StampedLock`'s stamp for each batch.** A batch that overlaps a write takes the slow path.
- It costs 32 to 64 bytes an answer: 64 MiB for 40,000 networks.

| Share of the relay's loops, `mass-reset` on a busy machine | Before, 20,000 networks | After, 12,000 |
|---|---|---|
| Finding, with the load of the answer's first line | 34% | 21% |
| Copying | 15% | 21% |
| TLS and system calls for sending | 27% | 30% |

The later profile also has the [longer poll interval](pacing.md#8-ms-and-passes-of-3-ms) and other compiler options; its relay needed 1.0 µs a lookup. On 32 cores at 2,500,000 updates/s, with the index alone,
the relays needed 1.09 to 1.30 µs in nine phases. Three runs of the build before it had 1.3 to 1.4 at 2,300,000/s, on another day.

**The goal of 0.3 µs is missed: finding and copying take 0.42,** of which 0.33 is the answer's own cache and TLB misses. [lookup-path](lookup-path.md) later took 13% off that.

## Where the bodies are

A model in Java with the product's compiler options: batches of 42 answers of 380 bytes, drawn from 200,000 in 840 MB. Medians of 15 interleaved rounds of thread CPU time, on a machine whose load was over 200. The probe of the index is 16 ns of each figure.

| ns a lookup | No prefetch | First line | Three lines | All lines |
|---|---|---|---|---|
| A direct buffer for each bundle (kept) | 614 | **414** | 469 | 433 |
| Direct buffers of 21 MB, shared | | 347 | | 367 |
| A `byte[]` for each bundle | | 302 | 322 | **238** |

`glibc.malloc.hugetlb=1` changed no cell by more than 7%. Arrays on the heap would meet the goal, and would need no reference counts. They were not built: they gain about 2% of a question,
every new bundle would be copied in a pause of the relay, and a host that runs a relay would lose its caches' share of the heap to them.

## Not changed at the host

| Idea | Share of the host's loops at saturation | Why not |
|---|---|---|
| Open answers in the receive buffer | Both copies after TLS: under 0.7% | The vector kernels read arrays, in batches that span frames |
| Send results outside TLS | 3.9% at the host, and 12% of the relay | A sealed answer is the same bytes for every verifier. An observer of the link who holds one link token could fetch that answer itself, and see which hosts check that link and when. Today only the relay learns that. Receipts and grants also need TLS's integrity, and the lookups its secrecy |
| Queue references to the batches in place of `FrameQueue`'s copies | 2.3% to add and 2.6% to take, under overload | Only the first would go, since the second is the cache miss of an old frame. A waiting frame would pin its whole batch |
| A cheaper cipher | AES-GCM is 1.1% | It already runs on VAES |

TLS, system calls and buffer pools of links and streams together are now 14% of the host's loops, or about 0.95 µs a question.
