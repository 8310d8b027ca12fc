package org.hopproof.net.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets only a few large responses be written at a time. Without it, one pass of an event loop encrypts a snapshot for
 * every host, and the other connections hear nothing for seconds. A slow reader loses its slot after a second and
 * continues without one. Thread-safe.
 */
final class TransferQueue {
    private static final int SLOT_COUNT = 8;
    private static final long MAX_SLOT_MILLIS = 1000;

    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int freeSlotCount = SLOT_COUNT;

    /** Calls {@code write} on the channel's event loop once a slot is free. */
    synchronized void addTransfer(Channel channel, Supplier<ChannelFuture> write) {
        // A scheduled task waits for the loop's next pass; executed tasks would chain and keep it from reading.
        waiting.add(() -> channel.eventLoop().schedule(() -> runTransfer(write), 0, TimeUnit.MILLISECONDS));
        startTransfers();
    }

    private void runTransfer(Supplier<ChannelFuture> write) {
        CompletableFuture<Void> finished = new CompletableFuture<>();
        finished.completeOnTimeout(null, MAX_SLOT_MILLIS, TimeUnit.MILLISECONDS).thenRun(this::releaseSlot);
        write.get().addListener(ignored -> finished.complete(null));
    }

    private synchronized void releaseSlot() {
        freeSlotCount++;
        startTransfers();
    }

    private void startTransfers() {
        while (freeSlotCount > 0 && !waiting.isEmpty()) {
            freeSlotCount--;
            waiting.remove().run();
        }
    }
}
