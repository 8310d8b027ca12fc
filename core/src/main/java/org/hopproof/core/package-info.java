/**
 * Paths, policies, commitments and the rules of a verdict.
 *
 * <ul>
 *   <li>{@code VerdictRules} turns the answers in a {@code Result} into a verdict.
 *   <li>{@code TieredTree} is a prover's commitment, and {@code ProofBatch} checks its proofs.
 *   <li>The package {@code sealed} encrypts answers under link tokens.
 * </ul>
 *
 * <p>The module has no thread, clock or I/O. Types on the verdict path are mutable and reused, so each thread has
 * its own.
 */
package org.hopproof.core;
