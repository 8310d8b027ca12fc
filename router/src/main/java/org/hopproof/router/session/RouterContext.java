package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.hopproof.net.Transport;
import org.hopproof.verifier.Verifier;
import org.slf4j.Logger;

/**
 * What a listener's connections need from their host.
 *
 * @param tableLoop has the sessions' state and routes; it should not be one of the verifier's
 * @param socketLoop reads and writes the sockets; it may be {@code tableLoop}
 * @param codecExecutor decodes and encodes batches of messages, in any order; it may run them in the calling thread
 * @param memory shared by all listeners of the host
 * @param log receives the sessions' events and warnings
 */
public record RouterContext(
        Verifier verifier,
        EventLoop tableLoop,
        EventLoop socketLoop,
        Executor codecExecutor,
        RouterMemory memory,
        Logger log) {
    /** A shorter batch takes less time than waking another thread. */
    public static final int MIN_OFFLOADED_BYTES = 1 << 12;

    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** More threads would wait for the event loops that apply their batches. */
    private static final int MAX_CODEC_THREAD_COUNT = 6;

    /** Its threads start on demand and end when idle. */
    private static final Executor CODEC_POOL =
            Executors.newWorkStealingPool(Math.min(CORE_COUNT, MAX_CODEC_THREAD_COUNT));

    /** Takes two loops of {@code transport}. On fewer than 4 cores, where no other is free, one runs every stage. */
    public static RouterContext create(Verifier verifier, Transport transport, RouterMemory memory, Logger log) {
        EventLoop tableLoop = transport.getNextEventLoop();
        return CORE_COUNT < 4
                ? new RouterContext(verifier, tableLoop, tableLoop, Runnable::run, memory, log)
                : new RouterContext(verifier, tableLoop, transport.getNextEventLoop(), CODEC_POOL, memory, log);
    }

    static void executeTask(Executor target, Runnable task) {
        try {
            target.execute(task);
        } catch (RejectedExecutionException hostIsClosing) {
            // The routes and the connection end with the host.
        }
    }
}
