/**
 * The node process: a host with its configuration, listeners and warm-up.
 *
 * <ul>
 *   <li>{@code NodeDaemon} starts everything that a {@code NodeConfig} names.
 *   <li>{@code StreamServer} serves the stream protocol, and {@code RouterServer} BGP, BMP and RTR.
 *   <li>{@code WarmUp} has the verdict path compiled before the node is ready.
 * </ul>
 *
 * <p>A stream connection's event loop passes each request to the event loop of its partition.
 */
package org.hopproof.daemon;
