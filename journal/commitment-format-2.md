# Commitment format 2

The code is in `core.proof`, `core.sealed`, `core.crypto` and `simd`. **No daemon uses it yet**; the last section lists the steps.

## Problem

On many machines the relays' bandwidth ends the main job. A sealed answer has 753 bytes at 78,643 ASNs, because a ternary tree gives every subject the
same path, although 128 ASNs are the subject of 43% of a table's answers. Each answer also needs a new AES key schedule, which lanes cannot share.

## The format

Integers are 4 bytes, little-endian, unless stated.

**Shape.** A log record with a positive number and up to 9,344 distinct listed ASNs, the likeliest provider first (4 bytes each, big-endian). Shape 0 has none.
A commitment is a root, an epoch, a shape number and a leaf count. The leaf count covers every ranked ASN's directory index, and is at most 2^20.

| Tier | Leaves, in order | Position of its root | Depth when full | Proof, bytes |
|---|---|---|---|---|
| 0 | Ranks 0 to 127 | 2 | 8 | 273 |
| 1 | The next 1,024 | 6 | 12 | 401 |
| 2 | The next 8,192 | 14 | 16 | 529 |
| 3 | Every directory index below the leaf count | 15 | 20 at 78,643 | 657 |

The root has position 1, and the children of p are 2p and 2p + 1. A tier of n leaves has the height h = ceil(log2 n), or 0 if it is empty, and its leaf i has the position
(root's position) × 2^h + i. A node without leaves is 32 zero bytes. A ranked ASN's leaf in tier 3 is built like a non-neighbor's, and no verifier accepts it.

```
H(kind, p, m) = keyed_hash("hopp" ‖ kind ‖ network ‖ epoch ‖ shape number ‖ p ‖ leaf count ‖ 0, m padded with zeros to 64 bytes)
R             = keyed_hash(seed, "hopp" ‖ 0x23 ‖ network ‖ epoch ‖ shape number ‖ leaf count), extended
r(p)          = R[16p .. 16p + 16]                          the decoy key is R[0 .. 32]
secret(p)     = H(0x22, p, r(p))[0 .. 16] for a peer, whose peer key is r(p); otherwise r(p)
leaf(p)       = H(0x20, p, secret(p) ‖ subject ‖ provider bit)
node(p)       = H(0x21, p, left ‖ right)
proof         = type (1 byte) ‖ secret ‖ siblings from the leaf to the root

S             = derive_key("hopproof commitment format 2 sealed answer",
                           first half (8) ‖ second half (8) ‖ network ‖ subject ‖ root ‖ token kind), extended
id            = S[0 .. 16]
entry         = (proof padded with zeros to tier 3's length) XOR S[47 ..]

T             = derive_key("hopproof commitment format 2 lookup token", token key (32) ‖ network ‖ subject ‖ first epoch as a provider)
lookup token  = the low 56 bits of T[0 .. 8] and of T[8 .. 16]
```

- The type is 0 for `not_provider` and 1 for `provider`. Type 2 is `not_provider` with the peer key in place of the secret. It is valid only under a link token.
- The token kind is 0 for a link token, and 1 for a lookup token.
- The provider bit of the network's own leaf is the provider claim: no ASN without a leaf is a provider.
- A live reply has the proof padded with zeros to tier 3's length, which no tier exceeds. A lookup asks for the proof's prefix of the entry.

Test vectors: `core/src/test/resources/org/hopproof/core/sealed/format-2-vectors.properties`. `ReferenceTree` generated them on Bouncy Castle, and shares no code with the product.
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
With the token kind, the leaf count, the type check and the rule about peer keys removed together, the test of each failed. Nobody has measured the prover's timing by relation yet.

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
| Tiers shrink to their content, so with 129 or 1,153 ranked ASNs, or few unranked ones, a lookup's length names its subject | Open; step 1 below |
| Only providers have a lookup token's entry, so an unpadded bundle counts them | Open; step 3 |
| A question whose subject is the prover returns the provider claim as `provider` | Open; step 5 |

## To wire it in

1. Log: the shape record (`TreeShape.decode`), and the shape number beside each root (`allowsLeafCount`). `federation shape` feeds a `ShapeRanking`.
   The log must refuse, and the command must cut, a shape that leaves any tier with 1 to 127 subjects, the unranked ones included.
2. Start: add the vector module to the options for 2 cores, and call `VectorSupport.warmUp` on a thread. A host with many networks should wait for it before it builds trees.
3. Prover: `TieredTree`, `createProofs` for the neighbors, `AnswerSealer` for bundles. Store each provider's first epoch, and cache its `LookupToken`, whose derivation allocates. Pad the count of both kinds of entry together.
4. Relay: a lookup names a prefix length. An entry with its id has 673 bytes.
5. Verifier: `LookupIdBatch` and `AnswerBatch`. They take a `byte[]`, which must stay valid until the batch ends. `PeerClaimOpener` must call `PeerLocks`, which needs the leaf's address. The prover's own leaf is its claim, and no hop.
6. Move format 1 to a migration package, delete `LaneHasher` and the calibration, and move the format above to the reference.
