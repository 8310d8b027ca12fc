# A lookup's path through host and relay

## Problem

A question of `mass-reset` took 7.0 µs on 32 cores, of which the relays had 1.08. TLS, the receive copies and the lookups' own encoding had never been changed, so they were the suspects.

## Where it went

async-profiler on f5af96fc: 8,000 networks, one host and two relays on 10 EPYC cores, offered 800,000 updates/s, which saturated the host. The hypervisor withheld 19% of the time. The relays' loops had 13% of the samples of the host's.

| Host's loops | % | Relays' loops | % |
|---|---|---|---|
| Decrypting results, with TLS's copies | 2.9 | Copying answers into the frame, mostly cache misses | 27 |
| The system calls that receive them | 1.3 | Finding them | 18 |
| Splitting frames, and the copy into the heap | 0.8 | The system calls that send | 20 |
| Encoding and queueing lookups | 1.6 | Encrypting, of which AES-GCM is a third | 13 |
| Encrypting and sending them | 2.3 | Receiving and decrypting lookups | 7 |
| The window's size, computed for each path | 0.8 | The rest | 15 |
| **The links** | **9.7** | | |

**A wrong guess: the links are not where a host's time goes.** With the relays they are a sixth of a question, and no copy in them exceeds 1% of it except the relay's read of the answer.

## Changes

| Change | Before | After | Share of a question |
|---|---|---|---|
| The relay loads every cache line of a batch's answers before it copies any | 438 ns to find and copy an answer | **381** | 0.8% |
| A lookup is written into the frame's array with one bounds check of the buffer, not six | 1.0 and 1.1% of the host's loops | 0.2 and 0.4% | 0.6% |
| The window's size tests each relay once, not up to four times | 0.8% in two profiles | 0.2% | 0.5% |
| Results are parsed from the array that they were already copied to | 0.4 and 0.6% | 0.2% | 0.2% |

The first row is from a throwaway relay that alternated both ways for each batch, in a lab of 12,000 networks on a busy machine: the mean of 12 medians of 5,000 batches. Each of the 12 gained 43 to 63 ns.
The others are profile shares from different labs, so they are approximate. **Together that is about 2% of a question,** which is less than two labs differ by. No comparison of the highest rate was run.

[An earlier model](answer-index.md#where-the-bodies-are) had shown no gain from loading all lines, at a machine load of over 200. The order matters. The same model at a load of 110 to 160, in ns a lookup:

| Prefetch | A direct buffer for each bundle | The same, with huge pages for `malloc` |
|---|---|---|
| The first line (before) | 307 | 247 |
| **The first lines, and then the others answer by answer** | **263** | 200 |
| The first lines, then all second lines, and so on | 314 | 260 |
| The first lines, and then every other line | 331 | 282 |
| Shared buffers of 21 MB, all lines | 238 | 186 |
| Arrays on the heap, all lines | 206 | 199 |

## Not done

| Idea | At most | Why not |
|---|---|---|
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1`, `top_pad` of 64 MiB) | 60 ns, or 0.9% | It is an environment variable of the whole process, and its cost in resident memory is unmeasured. It is the next thing to try |
| Results outside TLS's cipher | 4% | An observer of the link could then see which links a host checks ([answer-index](answer-index.md#not-changed-at-the-host)) |
| A record layer of our own, which decrypts in the receive buffer | 2% | It would replace BoringSSL's, for three copies of data that is in the cache |
| One write for a pass's receipts and its lookups | 0.2%, estimated | A saturated loop writes to a link twice in a pass of several milliseconds, and a paced one once |

**What stands in the way** of the goal of 1.1 µs for TLS, system calls and copies, and 0.3 for the lookup: the relay still needs 0.38 µs to find and copy on a busy machine, where Java has no prefetch instruction and each answer misses the TLB.
The kernel zeroes and fills pages for 391 bytes a lookup, and the host's kernel copies them again.

## A relay's memory under connection churn

Relays had reached 10 GB resident [with 30,000 hosts](federation-bench.md#30000-hosts), while each accepted about 2,000 connections a second. The guess was the finalizers of closed TLS engines.
A relay with a heap limit of 10 GB took 38,000 handshakes with a listed host's key, at 180 to 285 a second, which was all that the busy machine gave. It went from 216 to 283 MB, and its heap stayed at 104 MB.
**So that guess was wrong,** at an eighth of the rate at least. A later run with many hosts found the cause in [copies of block pages](federation-bench.md) that waited for congested links, and stayed in the old generation.
