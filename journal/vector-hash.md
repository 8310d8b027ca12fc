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
A node with 4 cores or more measures both during its warm-up, uses the vectors if they save a quarter, and derives from the two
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

The last two rows would save 0.2 µs by building a mode of our own, which is not worth a review.
