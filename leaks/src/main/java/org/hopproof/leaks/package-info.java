/**
 * What follows from proven leaks: incidents, the webhook, import filters and reports between members. It also
 * follows the public ASPA records.
 *
 * <ul>
 *   <li>{@code LeakTracker} lists the current leaks, and groups them into incidents.
 *   <li>{@code NetworkFilter} publishes one network's import filter.
 *   <li>{@code AspaSource} reads a validator's output.
 * </ul>
 *
 * <p>A verifier's event loop only appends to a queue. The tracker's thread owns the index.
 */
package org.hopproof.leaks;
