/**
 * A host's side of the relays: live questions, lookups of sealed answers, and the upload of bundles.
 *
 * <ul>
 *   <li>{@code HostTransport} is the entry point.
 *   <li>{@code SealedAnswerSource} fetches sealed answers for one event loop.
 *   <li>{@code BundlePublisher} keeps the relays supplied.
 * </ul>
 *
 * <p>Each event loop has its own link to each relay, so a question and its answer never change threads.
 */
package org.hopproof.transport;
