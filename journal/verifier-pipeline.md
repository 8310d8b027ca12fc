# The verifier's cost with sealed answers

## Problem

The goal is 3,000,000 cold updates/s on 32 cores. An update needs 1.25 questions and the load generator takes two cores, so a question may cost 8 µs
in all processes. The first build with lookups cost 15 to 22 µs, decided 21 to 49% of 1,500,000/s in time, and sent a third of its questions to provers.

## Roofline

For one question, on a VM whose 32 cores are hardware threads of an AMD EPYC. The shares are from sampled profiles of a busy machine, scaled to the
measured total, so each is good to about a quarter.

| Part | µs | Bound by |
|---|---|---|
| Merkle path | 0.6 to 1.1 | 21 SHA-256 blocks in 16 lanes ([vector-hash](vector-hash.md)) |
| Key and decryption | 1.0 | One AES key schedule through JNI |
| The host's sockets and TLS | 1.5 | 700 bytes in |
| Relay | 1.9 | Three cache misses, TLS, and the loopback's copy |
| **What no design of the verifier removes** | **5 to 5.5** | |
| Cache, planner, queries and watched routes | 4 | |
| Stream protocol | 0.8 | 240 bytes an update |
| Garbage collection, compilation, wake-ups, the index of leaks | 2.5 to 3 | About 500 surviving bytes an update; 1% of the updates leak |
| Measured | 13.3 | |

A dependent load took 14 ns within 512 KB, about 210 ns from 2 to 32 MB, and 400 ns in 1 GB; independent loads took 6 to 24 ns.

**The rewrite on flat arrays was not built.** It addresses the 4 µs. Halving them would give about 15%, and 11 µs, which is still far from 8.
That is an estimate and no measurement. The prefetching trial below supports it: hiding these structures' cache misses gained nothing.

## Each change by itself

`bench mass-reset --networks 20000 --rate 1300000,2000000,2000000 --duration 2`: cold verifiers, sealed answers of the full length, new seeds, JDK 17. The variants
ran in turn, three times each, from commit e56d449 (branch `verifier-variants`, `--jvm-option -Dvariant=N`). No verdict was wrong. The figures are of the
last phase. The VM was contended in the first run of the first three rows.

| Variant | In time, % | Hosts' µs a question | Questions at provers, % | Outcome |
|---|---|---|---|---|
| 0: everything | 46.8, 76.3, 79.0 | 17.0, 11.8, 11.3 | 0 | |
| 1: the cipher gets the batch's arrays | 38.7, 44.5, 45.8 | 21.5, 20.0, 19.5 | 0 | Small arrays gain 8 µs |
| 2: pooled objects are not prefetched | 58.8, 86.2, 80.0 | 14.5, 10.9, 11.7 | 0 | Deleted |
| 3: no batch is prefetched | 75.3, 85.1, 76.2 | 12.2, 11.3, 12.0 | 0 | Deleted |
| 4: event loops are not paced | 80.2, 74.1, 73.0 | 11.6, 12.5, 12.5 | 0 | No clear difference; [transport-deletions](transport-deletions.md) kept pacing |
| 5: lookups have no window | 60.7, 70.3, 75.3 | 11.3, 12.8, 11.3 | 8.1, 0.2, 2.4 | The window stays |

- **Conscrypt copies every array that it gets, whole, in both directions.** The ciphertext lay in a read buffer of 64 KB, and the plaintext went to a batch of over 40 KB. A
  microbenchmark with arrays of one answer had shown 0.8 µs. Variant 1 uses the batch's array for both.
- **Admission saw only live questions.** Lookups queued without a bound until their 80 ms timeout, and then went to the provers as well. It also took a
  round for 0 ms, and so admitted requests with no time left.
- **Prefetching was the wrong guess.** The profile shows the stalls, and three kinds of prefetching moved them without shortening the total.

Three more variants at 2,000,000/s, as the second phase, against 58, 74 and 74% for commit 4bd7a7e:

| Variant | In time, % | Outcome |
|---|---|---|
| Huge pages for `malloc` (`GLIBC_TUNABLES`) | 77, 84, 81 | Not shipped: the first phase and the relays' cost did not change, and the next phase's ranges overlap |
| 8 event loops for a host, not 6 | 82, 79, 81 | The same |
| JDK 25 | 73, 76, 74 | No difference |

Collecting a hop's token candidates in one pass, in place of nine, was not timed by itself.

## The window of live questions

Fixed windows of 2,048, 8,192 and 32,768 questions fail 8, 6 and 6 of the 16 cases of `AdmissionTest`, in virtual time. The small one cannot hold a burst and is filled by a
silent prover, and all three lose the rate under overload. So the adaptive window stays.

The window of lookups is fixed, since the relay is near. It limits a loop to 20,000 lookups/s at a relay that is 100 ms away.

## Retries

On five continents with live questions, 0.5 to 0.9% of the watched routes were decided only after 1 to 6 s. A refused route waited until its session had had no refusal for a second,
and a route whose late answer needed a second round waited for the periodic retry. Each retry also scanned all paths, 4 to 5% of an overloaded host's time.

Retries now come from queues. A refused path is retried when new requests do not wait, and at 160 paths a second otherwise, so that no load starves it. The last late
answer of a request starts its next round. [scale](scale.md) has the runs.

## Past capacity

A refused watched route is still stored, so that it gets its verdict later. That costs about 3.6 µs, a quarter of a decided update. The rate decided in time therefore falls
with the offered rate: about 1,600,000/s of 2,000,000/s, and 1,000,000/s of 3,000,000/s.
