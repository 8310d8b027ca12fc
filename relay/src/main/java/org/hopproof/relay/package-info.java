/**
 * The relay, which carries encrypted messages between hosts and serves sealed answers.
 *
 * <ul>
 *   <li>{@code RelayDaemon} is the process.
 *   <li>{@code Relay} forwards messages over each {@code Link}.
 *   <li>{@code BundleService} fills the {@code BundleStore}, and {@code LookupHandler} answers from it.
 * </ul>
 *
 * <p>Each link is confined to one event loop, which answers that link's lookups itself. One further thread changes
 * the store.
 */
package org.hopproof.relay;
