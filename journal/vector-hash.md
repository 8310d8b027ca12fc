# The cryptography of one sealed answer

## Problem

With sealed answers, a verifier's largest costs are the Merkle path (21 SHA-256 blocks at 40,000 networks) and decrypting 689 bytes
under a key that is used once. All times below are for one answer on an AMD EPYC with AVX-512 and SHA-NI, while other builds ran on
the machine, so they show only large differences.

## Merkle path

The roofline of 16 lanes is about 700 cycles for a block, or 0.27 µs for a path, plus 160 words to transpose.

| Variant | JDK 17 | JDK 25 |
|---|---|---|
| `MessageDigest` | 1.5 to 1.6 µs | 1.5 µs |
| Vector API, working variables in registers (chosen), default options | 0.8 to 0.9 µs | 0.6 to 0.7 µs |
| The same with the daemons' `PerMethodTrapLimit=0` | 3 to 100 µs, and 18 KB allocated | 0.7 to 0.95 µs |
| The same with `PerMethodTrapLimit=1` | 0.83 µs | Not run |
| Working variables in arrays | 1.2 µs; with traps off it still allocates | 1.0 to 1.2 µs |
| AVX2 only | Not run with traps on | 1.5 to 2.0 µs |
| Plain loops over 32 lanes, left to the auto-vectorizer (rounds and schedule only) | 3 to 4 µs | 0.45 µs by default, 4 µs with traps off |

Without uncommon traps, JDK 17 keeps a slow path for every call on a vector, and so allocates two vectors in each round. The first
guess was that the loop-carried variables cause it; the variant without them allocates as much. Masks, scalar operands, the bounds
checks and `TypeProfileLevel=222` were not the cause either. The auto-vectorizer was the fastest where it worked, but one more term in
the round, or a length check before the loop, turned it off.

So the gain depends on the processor, the JDK and its options, and the interpreter takes 400 µs. No rule about these would stay right.
A node with 4 cores or more measures both during its warm-up, uses the vectors if they save a tenth, and derives from the two
times how many openings a batch needs.

### Vectors without uncommon traps

`PerMethodTrapLimit=1` turned the vectors on, but lost the first reset to deoptimization ([jit-warm-up.md](jit-warm-up.md#one-trap-for-each-method)).
`PrintInlining` then showed the cause of the allocation: `fromArray` and loop-carried variables have the type `IntVector`, so each call on
them is guarded by the type profile, and without traps the guard's other arm is a real call. A comparison of `getClass()` with a constant gives
the compiler the exact class.

| JDK 17 with traps off, for each path | µs, best pass | Bytes allocated |
|---|---|---|
| Before | 1.75 | 18,100 |
| `TypeProfileLevel=222` | 1.39 | 17,100 |
| The comparison in a helper method, which a large method no longer inlines | 1.71 | 19,900 |
| Comparisons in place, a `do` loop over the rounds | 0.79 | 16,100 |
| Comparisons in place, a `for` loop, and again after it (chosen) | 0.58 | 0 |
| The same with AVX2 only | 0.61 | 0 |
| The same on JDK 25: AVX-512, AVX2 | 0.51, 0.57 | 0 |

The vector code still needs the speculative traps: with `PerMethodSpecTrapLimit=0` it allocates again. In a whole batch of 16 openings, the loop
that expanded the schedule took twice the time of the rounds, because it loads unaligned vectors that it has just stored. Three JVMs each: 14.0 to
16.7 µs; 13.1 to 15.6 with the last two words in registers; 11.2 to 12.1 inside the loop of the rounds (chosen); 21 to 22.5 with `MessageDigest`.

The measurement used to end after 2 s, when the vector code could still be in the compiler's queue. It now lasts as long as the warm-up.

## Decryption

The key schedule dominates. Best of 12 runs of 100,000:

| Provider | JDK 17 | JDK 25 |
|---|---|---|
| JDK, CTR | 1.70 µs | 0.50 µs (chosen) |
| Conscrypt, CTR | 0.78 µs (chosen) | 0.76 µs |
| Conscrypt or Corretto, GCM encryption as a keystream | 0.59 µs | 0.56 to 0.61 µs |
| ECB over counter blocks, without the XOR: JDK; Conscrypt | 0.94; 0.59 µs | 0.31; 0.52 µs |

The choice marked above held until the goal became 6 µs for a whole question. The next section replaces it.

## Closer to the roofline

JDK 17 with a node's options on Zen 4, best pass of a loop, while other builds ran. Deriving the id and the key takes 0.07 µs.
Deriving, decrypting and checking fell from 1.33 to 1.10 µs and from 120 bytes to none; on JDK 25 from 1.08 to 0.96 µs and from 568 bytes to none.

| Decryption of 689 bytes under a new key | µs | Bytes allocated |
|---|---|---|
| Conscrypt's CTR, with a copy in and out (before) | 0.40 | 120 |
| The same with a key object that is reused | 0.39 | 32 |
| Conscrypt's ECB over constant counter blocks, the reused key, XOR of `long`s (chosen, 0ea4294e) | 0.32 | 0 |
| The same with an auto-vectorized XOR of bytes, which needs the two copies | 0.41 | 0 |
| Conscrypt's package-private native methods, without the XOR: CTR; ECB | 0.33; 0.24 | 0 |
| The JDK, without the XOR: CTR; ECB | 1.60; 1.23 | 1,400 |
| Bouncy Castle LTS 2.73.8, native CTR with VAES | 0.96 | 368 |

Corretto 2.5.0 has no CTR, and Commons Crypto 1.2.0 could not create its OpenSSL cipher here. Conscrypt's private methods would save 0.06 µs and tie us to one release.
The chosen variant also beats the JDK's CTR on JDK 25 (0.31 against 0.37 µs), so the choice by JDK version is gone.

**The first roofline of the Merkle path was wrong for JDK 17.** Its Vector API has no rotation, and compiles each to two shifts and an OR, which makes 44 operations
of a round's 28. The 21 blocks alone, unrolled in C, take 0.54 µs that way and 0.36 µs with rotations. The rounds in Java were already within a fifth of that.

| Merkle path, each change by itself | µs |
|---|---|
| Before | 0.86 |
| Without any transposition (a bound; the result is wrong) | 0.64 |
| Transposition with 8-byte loads | 0.79 |
| Transposition from a staging array, with contiguous stores | 0.78 |
| Transposition through `Unsafe` | 0.75 |
| Ordering and shifting the children in one pass, with a loop over each child's 8 words | 0.92 |
| That pass, and the message schedule in 16 more registers | 0.98 |
| That pass, and unrolled 8-byte loads (chosen, 67e1f463) | 0.72 |
| `IntVector.broadcast` of the round constants | 5.0, and 25 KB allocated |

Misaligned loads and stores of the schedule were the wrong guess. With `MessageDigest`, hashing level by level across a batch took 1.17 µs against 1.12.

On Zen 3, which has only AVX2, with all 32 hardware threads busy (`benchmarks/run SealedAnswerBenchmark -t 32` with a node's options, the commits in turn):

| µs | Before | After |
|---|---|---|
| Derive and decrypt, 3 runs | 1.22 to 1.67 | 0.97 to 1.08 |
| Path in vectors, 6 runs | 1.80 to 2.14 | 1.69 to 2.11: no clear gain |
| Path with `MessageDigest`, 3 runs | 2.22 to 2.47 | 2.19 to 2.27 |

The vectors saved 7 to 17% in each of those six pairs, so the threshold of the calibration went from a quarter to a tenth.
