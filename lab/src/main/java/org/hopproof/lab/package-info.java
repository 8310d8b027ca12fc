/**
 * Test federations of real processes, their load, and the checks of their results.
 *
 * <ul>
 *   <li>{@code Topology} has the networks and their policies.
 *   <li>{@code Lab} starts the processes and injects faults, and the package {@code deploy} spreads them over
 *       machines.
 *   <li>{@code workload} offers load, {@code bench} measures it, and {@code history} checks it against the promises.
 * </ul>
 *
 * <p>A lab's state is in its directory, so several threads or programs can control it.
 */
package org.hopproof.lab;
