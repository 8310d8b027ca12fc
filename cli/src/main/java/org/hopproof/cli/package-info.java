/**
 * The {@code hopproof} command, with a package for each kind of user.
 *
 * <ul>
 *   <li>{@code member} changes a node's files and keys, and {@code operator} calls a running node.
 *   <li>{@code log} and {@code relay} run the federation's services.
 *   <li>{@code verify} and {@code audit} check paths and evidence.
 * </ul>
 *
 * <p>A command blocks the thread that calls it.
 */
package org.hopproof.cli;
