# Commitment format 2

The code is in `core.proof`, `core.sealed`, `core.crypto` and `simd`. [The reference](../docs/reference/commitments.md) has the format, and [warm-restarts.md](warm-restarts.md) the lookup tokens.

## Problem

On many machines the relays' bandwidth ends the main job. A sealed answer has 753 bytes at 78,643 ASNs, because a ternary tree gives every subject the
same path, although 128 ASNs are the subject of 43% of a table's answers. Each answer also needs a new AES key schedule, which lanes cannot share.

## The format

A binary tree of BLAKE3 hashes in four public tiers, with BLAKE3's extended output as the keystream. `ReferenceTree` generated the test vectors on Bouncy Castle, and shares no code with the product.
One model wrote both, so they check the implementation and not the design.

### Decisions

| Decision | Why |
|---|---|
| The token kind is in S | A peer's two entries have different plaintexts. Under equal tokens their XOR would be the secret XOR the peer key |
| The leaf count is in every key | Otherwise one root could be valid for two heights of tier 3 |
| Network, epoch, shape and leaf count are in R | Trees that differ in them share no secret, even under one seed |
| Tiers shrink to their content | A federation of 12 hashes no 9,344 leaves, and tier 3 is always the deepest |
| Empty nodes are zeros | Which nodes are empty follows from public values |
| The keystream starts at byte 47 | The siblings then start a block, and no word is shifted |
| The sealer takes a tree, never a plaintext | No caller can encrypt two plaintexts under one keystream |

Binding needs a collision of a 256-bit hash. A relay sees a lookup's tier, and stored entries and live replies have one length. As in format 1, the root does not bind the absence of a peer key.
**A shape's number must mean one list for ever,** also across a forced recovery: `ProofBindingTest` shows that another list under the same number opens a second leaf.
With the token kind, the leaf count, the type check and the rule about peer keys removed together, the test of each failed.

## Size

`ProofSizeBenchmark` on CAIDA's topology of 2025-09-01, with the lab's simulated tables: 20 networks that the shape was not derived from, 117,000 answers each, seeds 1 to 3.

| Shape | Mean bytes | Worst table |
|---|---|---|
| Format 1 | 753 | 753 |
| None | 657 | 657 |
| The paths of one table | 377.0 to 377.8 | 381.1 |
| The paths of five tables | 377.4 to 378.1 | 381.1 |
| The as-rel file's provider links, which also generate the tables | 378.3 to 378.9 | 382.0 |

The tiers take 43%, 34%, 21% and 2% of the answers. A wrong guess: more tables give no better shape.

An earlier study by a model compared formats with throwaway code on a Xeon. Its figures for deriving, decrypting and checking:

| Candidate | Bytes | µs: 16 lanes, 8 lanes, scalar | |
|---|---|---|---|
| Format 1 at 40,000 leaves | 689 | 3.65, 4.77, 4.69 | |
| Tiers, BLAKE3 for tree and keystream | 380 | 1.12, 1.61, 5.26 | Chosen |
| Tiers, SHA-256's compression for both | 380 | 1.88, 3.11, 14.7 | Slower |
| Tiers, SHA-256 cut to 24 bytes | 291 | | Binding falls to 96 bits |

## Time

The benchmarks that compare both formats, and format 1's lanes and cipher, are in commit e8c4815b.

An AMD EPYC with AVX-512 and SHA-NI, **at load averages of 40 to 170 on 32 cores**. Times vary by half between runs, so trust the pairs. Each cell is format 1 → format 2, with a node's JIT options.
8 lanes means `-XX:UseAVX=2`.

`ProofCheckBenchmark` under JMH, batches of 64, mean of 3 forks; µs to derive, decrypt and check. Format 2 allocates nothing in any of them.

| | 16 lanes | 8 lanes |
|---|---|---|
| JDK 17 | 2.23 → **1.00** ± 0.17 | 4.18 → **1.32** ± 0.17 |
| JDK 17, the options for 2 cores | 1.10 ± 0.21; format 1 has no lanes there | |
| JDK 25 | 2.27 → 0.86 | 2.98 → 1.31 |

The same methods in turn in one JVM, the best pass; the median of three JVMs, in µs:

| | Sealed, batch of 1 | 4 | 64 | Live, 1 | 4 | 64 |
|---|---|---|---|---|---|---|
| JDK 17, 16 lanes | 2.86 → 2.57 | 2.54 → 1.50 | 1.80 → 0.93 | 2.14 → 1.89 | 2.36 → 1.26 | 1.06 → 0.55 |
| JDK 17, 8 lanes | 2.35 → 2.57 | 2.33 → 1.71 | 2.54 → 1.13 | 2.12 → 1.73 | 2.01 → 1.23 | 1.69 → 0.58 |
| JDK 25, 16 lanes | 2.42 → 2.48 | 2.47 → 1.31 | 1.54 → 0.76 | 2.08 → 2.09 | 2.08 → 0.97 | 0.67 → 0.42 |
| JDK 17, scalar | 2.79 → 3.11 | | 2.88 → 2.93 | 2.87 → 2.19 | | 2.84 → 2.07 |

A lone sealed answer takes 0.89 to 1.14 times format 1's time with lanes, and up to 1.23 times without. In the quietest runs a lone live answer took up to 1.12 times. Lanes pay from three answers.
The limit is 19.4 compressions an answer, or 0.19 µs at this kernel's 155 ns for 16. The best run took 0.55 µs; in a profile, most of the rest was scalar transposition.

`ProofBuildBenchmark`'s methods, best pass of one JVM, 78,643 ASNs, JDK 17:

| | Format 1 | 16 lanes | 8 lanes | Scalar |
|---|---|---|---|---|
| Build, ms | 12 to 14 | 3.9 | 6.4 | 26 |
| A non-neighbor's proof, small subtrees (176 KB a tree), µs | 5.0 | 3.7 | 3.9 | 9.7 |
| The same with large subtrees (11.2 KB) | 38 | 24 | 37 | 151 |

So a prover without lanes is 2 to 4 times slower than today.

### The kernel

ns for one pass, in the study's five kernels, run here with the options for 2 cores:

| Loop body | JDK 17: 16 lanes, 8 | JDK 25: 16, 8 | Compiled after, s |
|---|---|---|---|
| One mix, state in memory | 435, 378 | 625, 721 | 0.4 |
| One mix, state in registers | Allocates | 269, 418 | 0.5 |
| Two mixes | Allocates | 195, 217 | 0.6 |
| **Half a round** (chosen) | 220, 201 | 129, 238 | 0.6 to 1.2 |
| A whole round | 189, 192 | 147, 224 | 1.5 to 2.0 |

Scalar candidates, in commit 3ea57139; ns in the quietest run of each:

| | JDK 17 | JDK 25 |
|---|---|---|
| **State and message in locals, a loop over rounds** (chosen) | 91 | 92 |
| The same, with the four mixes interleaved | 91 | 92 |
| Seven rounds unrolled; with shifts for rotations | 179; 111 | 76; 77 |
| Message indices packed in a `long`; in a table | 122; 166 | 122; 125 |
| The message permuted in its array | 125 | 107 |
| State in an array, the mix written once; with constant message indices | 187; 127 | 173; 116 |

### Each change

| Change | Gain |
|---|---|
| A small group gives each answer several keystream lanes | One pass replaces 6 compressions. A lone answer: 3.03 → 2.26 µs, in two JVMs |
| No reference stores for each answer (672c0f22) | 1.22 → 0.78 µs, but the benchmark's working set shrank in the same step, so its own gain is unknown |
| The output folded in registers (0d640bf5) | 181 → 147 to 162 ns a pass on JDK 17, and 133 → 109 on 25; none with 8 lanes |
| Scalar children ordered without `arraycopy` | None; dropped |

The first folded kernel allocated on JDK 17. The wrong guess was the compiler's node limit: the kernel compiles with a quarter of `LiveNodeCountInliningCutoff`.
The results of the last XORs needed their own class comparison before `intoArray`.

### No calibration

Callers take the scalar path until `VectorSupport.warmUp` has seen a pass that allocates nothing. Only two methods hold vector code, so that is all there is to wait for. On 2 busy cores
it takes 1.1 to 2.5 s in the background. `-XX:CompileCommand=CompileThresholdScaling,org.hopproof.simd.VectorBlake3::*,0.05` made that 0.5 to 0.7 s.
`-XX:-UseFPUForSpilling` made the scalar compression 10 to 15% faster; its effect on the rest of a node is unmeasured.

## Review

Another model read the design and the code, and ran nothing. It found one leaf for each subject and no reuse of a keystream, and these faults:

| Finding | Outcome |
|---|---|
| A verifier could ask for the whole entry to hide the tier, but the padding was not checked. A relay could alter one byte of it, and learn the tier from whether a retry followed | Removed: a lookup always shows the tier, as the design accepts |
| Tiers shrink to their content, so with 129 or 1,153 ranked ASNs, or few unranked ones, a lookup's length names its subject | The log rejects a tier of 1 to 127 subjects, and `federation shape` cuts the list |
| Only providers have a lookup token's entry, so an unpadded bundle counts them | Both kinds of entry are padded together |
| A question whose subject is the prover returns the provider claim as `provider` | No path has such a hop: prepends collapse, and a path that starts with the verifier is malformed. `audit` rejects the citation |

## Wiring it in

| Decision | Why | Rejected |
|---|---|---|
| A shape's number is 31 bits of its list's hash | It then means one list after any forced recovery, and the same file restores the same number | A counter repeats after a recovery. With the log's generation in it, it repeats after two recoveries from one state |
| The directory keeps the current, the previous and the cited shapes | A commit from a lagging mirror passes, and snapshots stay bounded | Keeping all costs 37 KB each for ever |
| `Directory.getEpoch` is 0 for a root of format 1 | Verifier, relay and HTTP then give `no_commitment` with no branch of their own | A check in each reader |
| Evidence has no format field | The log states the format beside the root, so no file can choose it | |
| An unpaired peer claim carries its leaf's address | The other end's epoch may be superseded by the time that the claims meet | Reading the address from the directory then |
| No host waits for the vector warm-up before it builds trees | Trees change to lanes when those are compiled, and the scalar work until then is not lost | |

### The format's own gain

`bench mass-reset --networks 40000 --seed 9173 --rate 300000,1100000,1900000 --duration 2` on 32 otherwise idle cores of an AMD EPYC, JDK 17. e8c4815b and 1c8bbffa ran alternately, and no verdict was wrong.
The virtual cores waited 12, 4 and 2 s for real ones with format 1, and 8, 3 and 1 s with format 2. Only the end of each report was kept, so the faster phases' µs a question are missing.

| | Format 1 | Format 2 |
|---|---|---|
| µs a question at 300,000/s, all processes | 26.0, 25.4, 24.8 | 22.9, 23.6, 22.7 |
| p99.9 at 300,000/s, ms | 17.3, 18.7, 17.9 | 14.4, 20.5, 16.5 |
| Host loops computing at 1,900,000/s, % | 80.3, 79.8, 78.6 | 72.1, 71.8, 68.8 |
| The last host finished those 2,000 ms after, ms | 2,082, 2,090, 2,037 | 2,016, 2,016, 2,006 |
| The whole run with the lab's start: wall time, s | 80, 68, 65 | 73, 66, 62 |
| Its CPU, s | 1,517, 1,409, 1,349 | 1,293, 1,283, 1,215 |

### Where the cryptography's time goes

`perf` at 4 kHz on one of 2 hosts, in `mass-reset` with 12,000 networks at 400,000/s, on 10 cores of a busy machine (87f1ebf7). The host took 13.1 µs a question in all.

| µs a question | |
|---|---|
| The vector compression | 0.32 |
| The keystream, transposed back and applied to the bytes | 0.21 |
| Siblings, transposed into lanes | 0.14 |
| Inputs, leaves, roots, scalar remainders | 0.19 |
| **Derive, decrypt, check** (goal: 1.1) | **0.86** |
| Finding root, shape and position in the directory, mostly cache misses | 0.18 |

Batches already mix the verifiers of a loop, so the lanes were about three quarters full. Two changes followed, in 38fa513d: siblings are decrypted in their lanes, since only evidence needs them as bytes,
and a proof is transposed in one loop with a constant stride. `ProofCheckBenchmark`, two JVMs each, alternately, µs:

| | Before | After |
|---|---|---|
| Sealed, batch of 64 | 0.82, 0.67 | 0.48, 0.56 |
| Live, batch of 64, which gains only from the loop | 0.41, 0.41 | 0.28, 0.34 |
| Sealed, alone | 3.2, 2.5 | 2.7, 3.1 |
| Live, alone | 2.24, 2.30 | 2.33, 2.27 |

The limit stays 0.19 µs. What remains is about 96 scalar stores for each answer's siblings, and two derivations of each stream's first block. Gathers and shuffles were not tried: JDK 17 checks their indices
on each call, in methods that box vectors unless they are inlined. An answer is still copied once from the receive buffer, because that buffer is reused for each frame, and a batch spans frames.

### The prover's time showed the tier

`bench collusion` with 12,000 networks reported that a question about a peer took 9.0 µs, and one about a non-neighbor 16.1: faster in 96% of the bursts. The wrong guess had been that only the relation could matter.
A hub's peers are in tier 0, whose subtree has 128 leaves, and a host of many networks recomputes 512 in tier 3. The querier knows the tier, but a relay could time it. A host of up to 512 networks recomputes 32 leaves in every tier.
A recomputed proof now always hashes a subtree of tier 3's height. The bench then had no violation (22.6 and 26.6 µs on a busier machine, 63%).
A throwaway program still found tier 3 slower by 10%, because only it called the directory for each leaf. With that call in every tier, medians of 20,000 interleaved proofs at 40,000 ASNs, in µs:

| Subtrees | Tier 0: non-neighbor, peer | Tier 1 | Tier 2 | Tier 3 |
|---|---|---|---|---|
| 512 leaves | 28.11, 28.04 | 28.13, 28.15 | 28.21, 28.22 | 27.75, 27.68 |
| 32 leaves | 3.82, 3.79 | 3.83, 3.82 | 3.89, 3.89 | 3.90, 3.88 |
