/**
 * The registers: one encrypted record for each network, which the replicas hold beside the public chain and replace by
 * compare-and-swap. This package is a deterministic state machine without threads, clocks or I/O.
 *
 * <p>{@link org.hopproof.log.register.LogState} is the directory with the registers, and {@link
 * org.hopproof.log.register.LogEditor} executes requests on it. A register holds only the hash of its ciphertext; the
 * caller stores the bytes. The rules are:
 *
 * <ol>
 *   <li>A transaction applies only if its network is a member, its sender is a current writer, its expected hash
 *       matches, and the directory accepts all of its commands. Otherwise it changes nothing. An absent register
 *       accepts a sender that has a grant of the member's signing key.
 *   <li>Only its commands enter a block. Without any, the height stays.
 *   <li>Once a register exists, its network's commitment, keys and hosts change only in transactions. That stops a
 *       removed host, which still knows the signing key.
 *   <li>Only a writer may read a register, or learn that it has changed.
 *   <li>A revocation keeps the register. An admission with another signing key deletes it.
 * </ol>
 */
package org.hopproof.log.register;
