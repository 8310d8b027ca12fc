package org.hopproof.verifier;

import io.netty.channel.EventLoop;

/**
 * One router session or client connection. It spreads its routes over sessions on as many event loops as it needs, and
 * keeps each route id in one of them. Thread-safe.
 */
@FunctionalInterface
public interface VerifierClient {
    /** Opens a session that is used, and calls {@code listener}, on {@code eventLoop}: one of {@link Verifier#getEventLoops}. */
    VerifierSession openSession(EventLoop eventLoop, VerdictListener listener);
}
