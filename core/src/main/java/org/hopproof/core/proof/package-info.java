/**
 * Commitment format 2: a binary BLAKE3 Merkle tree in four tiers, whose public shape gives likely providers short
 * proofs. journal/commitment-format-2.md defines every byte.
 *
 * <ul>
 *   <li>The federation operator derives a {@link TreeShape} with a {@link ShapeRanking}.
 *   <li>A prover builds a {@link TieredTree} from a {@link TreeSpec}, and creates proofs in the layout of {@link Proofs}.
 *   <li>A verifier fills a {@link LeafAddress} from the log, and checks proofs against it in a {@link ProofBatch}.
 * </ul>
 *
 * <p>A node's <b>position</b> is its path from the root behind a leading 1: the root is 1, and the children of {@code p}
 * are {@code 2p} and {@code 2p + 1}.
 */
package org.hopproof.core.proof;
