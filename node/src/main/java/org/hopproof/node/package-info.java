/**
 * Connects the provers and verifiers of a host to the log and the relays. It has no listener for routers or
 * operators.
 *
 * <ul>
 *   <li>{@code Host} runs the nodes of one data directory.
 *   <li>{@code Node} is one network's prover and verifier.
 * </ul>
 *
 * <p>Both are thread-safe. The nodes of a host share its event loops.
 */
package org.hopproof.node;
