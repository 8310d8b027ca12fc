/**
 * Decides AS paths from proven answers, and keeps the results of watched routes current.
 *
 * <ul>
 *   <li>{@code Pipeline} takes paths to their results.
 *   <li>{@code AnswerCache} has one network's verified answers.
 *   <li>{@code RouteTable} has one session's watched routes.
 * </ul>
 *
 * <p>A network has a partition on each event loop, whose pipeline and tables are confined to that loop. The
 * partitions share only the network's answers, which they read without a lock.
 */
package org.hopproof.verifier;
