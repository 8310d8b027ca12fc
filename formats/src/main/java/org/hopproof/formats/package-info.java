/**
 * Reads and writes BGP messages, MRT, routers' text, JSON, policy files and evidence.
 *
 * <ul>
 *   <li>The packages {@code bgp}, {@code mrt} and {@code input} read updates.
 *   <li>{@code ResultJson} and {@code ResultText} write results.
 *   <li>{@code EvidenceAudit} checks saved results against the log.
 * </ul>
 *
 * <p>The module has no thread. A reader belongs to the thread that uses it.
 */
package org.hopproof.formats;
