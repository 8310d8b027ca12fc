package org.hopproof.gateway.client;

/**
 * Receives the results of a {@link FailoverSession}, and supplies the routes that move to another host or are sent late. With
 * several hosts, {@link #onSessionLost} is never called, and {@link #onVerdictChange} may repeat a verdict.
 * The client turns the stale mark into changes, so {@link #onStaleMark} is never called.
 */
public interface FailoverListener extends StreamListener, RouteSource {}
