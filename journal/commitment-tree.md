# Commitment tree: arity, and what to store

All figures are from JMH (`benchmarks/run`) on a shared 32-core AMD EPYC with SHA extensions, beside other builds and
labs (load average 10 to 80). They rank the options; they are not figures for the docs. The tree has 40,000 leaves.

## Problem

A cold question costs one opening verification, and the roofline for the whole question is 4 µs. A simulated federation
builds 40,000 trees of 40,000 leaves before it is ready. Both are SHA-256 and little else.

| Input | Blocks | JDK 17 | JDK 25 |
|---|---|---|---|
| Leaf, 46 bytes | 1 | 102 ± 11 ns | 107 ± 6 ns |
| 2 children, 65 bytes | 2 | 169 ± 16 ns | 138 ± 73 ns |
| 3 children, 97 bytes | 2 | 164 ± 13 ns | 125 ± 11 ns |
| 4 children, 129 bytes | 3 | 196 ± 97 ns | 209 ± 9 ns |

The roofline of a binary verification is therefore one leaf and 16 nodes: 2.3 to 2.8 µs. The verifier measured 2.4 µs
(JDK 17) and 2.7 µs (JDK 25) in the same runs, so only fewer blocks can make it faster. The two JDKs differ by less than
the noise.

## Arity

The plan was to compare 2 with 4. The block counts above added 3: the second block of a binary node is almost all
padding, so a third child is free.

Real builder and verifier, with `TreeLevels.ARITY` changed; three alternating runs, each shown:

| Arity | Blocks to verify | Opening | Verify, JDK 25 (µs) | Build, JDK 25 (ms) | Verify, JDK 17 (µs) | Build, JDK 17 (ms) |
|---|---|---|---|---|---|---|
| 2 | 33 | 545 B | 3.18, 2.86, 2.42 | 12.3, 11.6, 9.9 | 2.58, 4.37, 3.09 | 29.9, 16.4, 16.0 |
| 3 | 21 | 673 B | 1.68, 1.95, 1.87 | 7.2, 7.4, 8.2 | 2.63, 2.18, 2.22 | 12.7, 10.7, 13.2 |
| 4 | 25 | 801 B | 2.22, 2.63, 1.67 | 6.9, 6.6, 8.0 | 5.27, 2.08, 2.32 | 10.0, 11.3, 7.1 |

The JDK 17 runs coincided with the highest load. `ArityBenchmark`, a model of the hashing alone, gave 3.06, 1.94 and
2.03 µs on JDK 17 in a quieter minute.

Arity 3 saves about a third of both costs, with the same hash length and the same privacy. It adds 128 bytes to each
answer, whose cost in TLS and in the kernel was not measured here. The tree uses 3. The constant switches
the arity, and the tests of `core` pass with 2, 3 and 4.

Not built: a binary tree of 27-byte nodes, which fits one block (17 blocks, 17 calls). By the first table it is no faster
than arity 3, and it lowers collision resistance to 108 bits.

## Stored against recomputed

| Source of an opening | Time | Memory |
|---|---|---|
| Stored, complete and contiguous | 12 to 20 ns | 594 B for each neighbor |
| Recomputed from a subtree of 256 leaves | 70 to 80 µs | 10 KB of upper levels for each network |
| Whole tree in memory | not built | 2.5 MB for each network, 100 GB for the federation |

Honest questions are about neighbors, and the build passes each neighbor's leaf anyway. So each neighbor gets a stored
entry, and only a guess pays for a recomputation. The builder works one subtree at a time in 25 KB of scratch, which is
also the code that recomputes.

The first layout was one array for all entries. It became one array for each entry, so that adding a subject copies the
index and not the 10 MB of a hub.

## Result

| Measurement (JDK 17, arity 2) | Goal | Measured |
|---|---|---|
| Heap of 40,000 provers with their budgets | 1.5 GiB | 843 MiB |
| CPU to rebuild them | 250 core-seconds | 463 core-seconds: **missed** |
| Answer with a link token, one hub | 0.5 µs | 0.33 µs, no allocation |
| The same, uniform over the links of 10,000 networks | 0.5 µs | 1.8 µs: **missed** |

The build goal assumed 50 ns for each block. One tree takes 9.4 ms here, which alone is 376 core-seconds; about 40 ns of
each hash is `MessageDigest`'s own padding and reset, and the JDK has no public compression function.

The uniform case runs the same instructions as the hub case, so the difference is cache misses along the chain from the
prover through the budget to the entry. A host that runs one network does not have them, so it was left alone.
