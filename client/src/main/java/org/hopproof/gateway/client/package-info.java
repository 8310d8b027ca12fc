/**
 * The stream protocol, which docs/reference/protocol.md specifies, and its Java client.
 *
 * <ul>
 *   <li>{@code VerifyClient} returns a future for each path.
 *   <li>{@code StreamClient} watches a router's table, and does not allocate for a request.
 *   <li>{@code ClientProfile} has a node's address, its key and a credential.
 * </ul>
 *
 * <p>Listeners run on the connection's event loop, and must not block.
 */
package org.hopproof.gateway.client;
