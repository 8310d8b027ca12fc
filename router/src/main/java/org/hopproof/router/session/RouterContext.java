package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.hopproof.net.Transport;
import org.hopproof.verifier.Verifier;
import org.slf4j.Logger;

/**
 * What a listener's connections need from their host.
 *
 * @param loop runs the sessions; it should not be one of the verifier's
 * @param memory shared by all listeners of the host
 * @param log receives the sessions' events and warnings
 * @param counters shared by all listeners of the host
 */
public record RouterContext(
        Verifier verifier,
        RouterLoop loop,
        RouterMemory memory,
        Logger log,
        RouterCounters counters,
        TokenValidator tokens) {
    private RouterContext(Verifier verifier, RouterLoop loop, RouterMemory memory, Logger log) {
        this(verifier, loop, memory, log, new RouterCounters(), (neighborAsn, token) -> true);
    }

    /** Takes the next two event loops of {@code transport}. */
    public static RouterContext create(Verifier verifier, Transport transport, RouterMemory memory, Logger log) {
        RouterLoop loop = new RouterLoop(
                transport.getNextEventLoop(),
                transport.getNextEventLoop(),
                verifier.getEventLoops().size());
        return new RouterContext(verifier, loop, memory, log);
    }

    public static RouterContext create(Verifier verifier, EventLoop eventLoop, RouterMemory memory, Logger log) {
        return new RouterContext(
                verifier,
                new RouterLoop(eventLoop, eventLoop, verifier.getEventLoops().size()),
                memory,
                log);
    }

    public RouterContext withHost(RouterCounters hostCounters, TokenValidator networkTokens) {
        return new RouterContext(verifier, loop, memory, log, hostCounters, networkTokens);
    }

    public EventLoop getEventLoop() {
        return loop.eventLoop;
    }

    static void executeTask(Executor target, Runnable task) {
        try {
            target.execute(task);
        } catch (RejectedExecutionException hostIsClosing) {
            // The routes and the connection end with the host.
        }
    }
}
