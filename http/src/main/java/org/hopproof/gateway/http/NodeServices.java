package org.hopproof.gateway.http;

import java.util.function.Supplier;
import org.hopproof.gateway.aspa.AspaStatus;
import org.hopproof.gateway.leak.LeakTracker;

/** The parts of a daemon, besides its host, that the HTTP API reports on. The suppliers are thread-safe. */
public record NodeServices(LeakTracker leaks, Supplier<AspaStatus> aspa) {}
