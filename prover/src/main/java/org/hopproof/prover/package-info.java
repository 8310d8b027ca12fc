/**
 * A network's private record, its commitments, its answers and its privacy budget.
 *
 * <ul>
 *   <li>{@code ProverGroup} runs the {@code Prover} of each network on a host.
 *   <li>{@code CommittedPolicy} is one epoch of one network.
 *   <li>The package {@code state} has the record, and {@code budget} decides which questions are answered.
 * </ul>
 *
 * <p>Any event loop answers for any network. Changes go through the {@code StateDriver}, which has its own threads.
 */
package org.hopproof.prover;
