package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.hopproof.verifier.Verifier;
import org.slf4j.Logger;

/**
 * What a listener's connections need from their host.
 *
 * @param eventLoop has the connections and their routes; it should not be one of the verifier's
 * @param codecExecutor decodes and encodes batches of messages, in any order; it may run them in the calling thread
 * @param memory shared by all listeners of the host
 * @param log receives the sessions' events and warnings
 */
public record RouterContext(
        Verifier verifier, EventLoop eventLoop, Executor codecExecutor, RouterMemory memory, Logger log) {
    /** A shorter batch takes less time than waking another thread. */
    public static final int MIN_OFFLOADED_BYTES = 1 << 12;

    /** More threads would wait for the event loops that apply their batches. */
    private static final int MAX_CODEC_THREAD_COUNT = 6;

    /**
     * Returns a {@code codecExecutor} for this machine, whose threads end when idle. On fewer than 4 cores it is the
     * calling thread, since no core would be free for another.
     */
    public static Executor createCodecExecutor() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return coreCount < 4
                ? Runnable::run
                : Executors.newWorkStealingPool(Math.min(coreCount - 2, MAX_CODEC_THREAD_COUNT));
    }

    /**
     * Runs {@code task}, which handles about {@code byteCount} bytes, and then one of the two callbacks on the event loop,
     * possibly during this call. Must be called on the event loop.
     */
    public void runCodecTask(int byteCount, Runnable task, Consumer<Throwable> onFailure, Runnable onSuccess) {
        if (byteCount < MIN_OFFLOADED_BYTES) {
            task.run();
            onSuccess.run();
            return;
        }
        PartitionSession.executeTask(codecExecutor, () -> {
            try {
                task.run();
                PartitionSession.executeTask(eventLoop, onSuccess);
            } catch (RuntimeException | OutOfMemoryError e) {
                PartitionSession.executeTask(eventLoop, () -> onFailure.accept(e));
            }
        });
    }
}
