/**
 * A shared relay's part in its hosts' reads of the log; {@link org.hopproof.log.head} has the protocol.
 *
 * <p>{@link org.hopproof.relay.log.LogProxy} has the logic, without a thread or a socket. {@link org.hopproof.relay.log.LogServer} runs
 * it on event loops of its own, on connections of their own, so that no lookup waits behind a snapshot.
 */
package org.hopproof.relay.log;
