/**
 * Sockets, pinned TLS, RPC, clocks and durable files.
 *
 * <ul>
 *   <li>{@code Transport} is a group of event loops, through which a process opens every socket.
 *   <li>{@code Environment} gives a daemon its {@code Clock} and its network, so that tests can replace both.
 *   <li>{@code Identity} is a process's TLS key, which its peers pin by {@code Fingerprint}.
 * </ul>
 *
 * <p>A connection's state is confined to its event loop, and callbacks that run there must not block.
 */
package org.hopproof.net;
