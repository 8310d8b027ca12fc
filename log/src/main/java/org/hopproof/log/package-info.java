/**
 * The replicated log: the public directory, and each network's encrypted record.
 *
 * <ul>
 *   <li>{@code LogReplica} is one replica.
 *   <li>{@code Directory} is the public state at one height.
 *   <li>{@code RemoteLogClient} reads and writes, and {@code LogMirror} keeps a process's directory current.
 * </ul>
 *
 * <p>A replica changes its state on its Raft thread, and a client on its own thread. A directory is immutable, so
 * any thread may read it.
 */
package org.hopproof.log;
