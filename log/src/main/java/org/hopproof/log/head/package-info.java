/**
 * Reads of the log through relays, which are not trusted.
 *
 * <pre>
 * host --- nonce, its height, digest of its registers --------&gt; relay --&gt; replica   sealed, one length
 *      &lt;-- head, ancestor, directory digest, digest equal? ----       &lt;--
 * host &lt;-- blocks and snapshots ------------------------------- relay               the same bytes for every host
 * </pre>
 *
 * <p>A host and a replica share a key ({@link org.hopproof.log.head.ReadKeys}). A reply is bound to the nonce of its request,
 * and the replica makes it after a read barrier, so it shows the log as of some time after the host began the sync. Blocks
 * count only if they hash to that head, and a snapshot only if the resulting directory has the reply's digest. A relay can
 * therefore delay a sync or make it fail, and nothing else.
 *
 * <p>{@link org.hopproof.log.head.RelayedReader} is the host's side, and {@link org.hopproof.log.head.HeadResponder} the
 * replica's. Neither has a thread or a socket. The messages are in {@code head.proto}.
 */
package org.hopproof.log.head;
