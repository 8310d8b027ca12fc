package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.TaskGuard;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.link.FairQueue;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.link.Timing;

/**
 * A relay's part in sealed answers. The event loops of its links answer lookups and reads themselves. All else, with its
 * hashes and signature checks, runs on one further event loop, which takes the peers' frames in turns. Thread-safe.
 */
public final class BundleService implements AutoCloseable {

    /**
     * Of each inbox; about the chunks of the {@link Downloader}'s whole window. Past it, a flood of replies would starve the
     * offers. What one task sends to a peer leaves in one write.
     */
    private static final int FRAMES_PER_TASK = 64;

    private final BundleStore store;
    private final BundlePeers peers;
    private final BundleSettings settings;
    private final Supplier<Directory> directorySupplier;
    private final EventLoop eventLoop;
    private final List<EventLoop> readerLoops;
    private final BundleCounters counters = new BundleCounters();
    private final BundleReplicator replicator;
    private final QueueBudget inboxBudget = QueueBudget.createDefault();
    private final FairQueue inbox = new FairQueue(inboxBudget);

    /**
     * Replies to reads. Behind the signature checks of all peers' offers they would miss their deadline, and their
     * sources would be suspended for this relay's own backlog.
     */
    private final FairQueue replyInbox = new FairQueue(inboxBudget);

    private final FastThreadLocal<LookupHandler> lookupHandlers = new FastThreadLocal<>();
    private volatile Future<?> ticks = CompletableFuture.completedFuture(null);
    private boolean isDrainPending;
    private boolean isClosed;

    /** Loads the stored bundles. {@code readerLoops} are the event loops that answer lookups and reads. */
    public BundleService(
            BundleSettings settings,
            BundlePeers peers,
            Supplier<Directory> directorySupplier,
            List<EventLoop> readerLoops) {
        this.settings = settings;
        this.peers = peers;
        this.directorySupplier = directorySupplier;
        this.readerLoops = readerLoops;
        eventLoop = settings.eventLoop();
        Ticker ticker = eventLoop.ticker();
        store = new BundleStore(
                settings.directory(), BundleCapacity.createForThisProcess(settings.capacityBytes()), ticker);
        replicator = new BundleReplicator(store, peers, counters, ticker);
        store.update(directorySupplier.get(), settings.isDirectoryCurrent().getAsBoolean());
    }

    public void start() {
        ticks = eventLoop.scheduleWithFixedDelay(
                () -> runStep(this::runTick), 0, Timing.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns whether lookups find the bundles that were loaded from disk, which takes a sync of the log. */
    public boolean isReady() {
        return store.isReady();
    }

    /** Answers a {@link BundleFrames#READ}, and moves its reader index to its end. The caller releases the result. */
    public ByteBuf createReadReply(ByteBuf request) throws IOException {
        BundleFrames.Chunk chunk = BundleFrames.readChunk(request);
        ByteBuf reply = BundleFrames.createReadReply(
                chunk, peers.getOwnIndex() < 0 ? List.of() : store.findCandidates(chunk.header()));
        counters.sentBytes.add(BundleFrames.getOperation(reply) == BundleFrames.DATA ? chunk.getLength() : 0);
        return reply;
    }

    /** See {@link LookupHandler#createResults}. */
    public ByteBuf createResults(ByteBuf lookups, int maxCount, ByteBufAllocator allocator) {
        if (!lookupHandlers.isSet()) {
            lookupHandlers.set(new LookupHandler(store, counters));
        }
        return lookupHandlers.get().createResults(lookups, maxCount, allocator);
    }

    /** Takes a {@link Frames#BUNDLES} other than a read, from any thread. A peer that floods loses its own frames. */
    public void handleFrame(int peerId, ByteBuf frame) {
        int operation = BundleFrames.getOperation(frame);
        FairQueue queue = operation == BundleFrames.DATA || operation == BundleFrames.ABSENT ? replyInbox : inbox;
        byte[] bytes = ByteBufUtil.getBytes(frame.setInt(Frames.SOURCE_HOST, peerId));
        synchronized (inbox) {
            if (!queue.offerFrame(peerId, bytes) || isDrainPending) {
                return;
            }
            isDrainPending = true;
        }
        execute(this::drainInbox);
    }

    private void drainInbox() {
        runStep(() -> {
            handleFrames(replyInbox, FRAMES_PER_TASK);
            handleFrames(inbox, FRAMES_PER_TASK);
        });
        synchronized (inbox) {
            isDrainPending = !inbox.isEmpty() || !replyInbox.isEmpty();
            if (!isDrainPending) {
                return;
            }
        }
        // A scheduled task lets the event loop poll its sockets first.
        eventLoop.schedule(this::drainInbox, 0, TimeUnit.NANOSECONDS);
    }

    /** Stops early after a frame's worth of headers, each of which may need a signature check. */
    private void handleFrames(FairQueue queue, int maxCount) {
        int headerBytes = 0;
        for (int count = 0; count < maxCount && headerBytes < Frames.MAX_LENGTH; count++) {
            byte[] bytes;
            synchronized (inbox) {
                bytes = queue.pollFrame();
            }
            if (bytes == null) {
                return;
            }
            ByteBuf frame = Unpooled.wrappedBuffer(bytes);
            headerBytes += BundleFrames.getOperation(frame) == BundleFrames.DATA ? 0 : bytes.length;
            replicator.handleFrame(frame.getInt(Frames.SOURCE_HOST), frame);
        }
    }

    /** Follows the end of the connection that carries a peer's chunks. */
    public void handleDisconnect(int peerId) {
        execute(() -> runStep(() -> replicator.handleDisconnect(peerId)));
    }

    private void execute(Runnable task) {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(task);
        }
    }

    private void runStep(Runnable step) {
        if (!isClosed) {
            TaskGuard.guardTask(step).run();
            TaskGuard.guardTask(replicator::flushHeaders).run();
        }
    }

    private void runTick() {
        replicator.runTick(
                directorySupplier.get(), settings.isDirectoryCurrent().getAsBoolean());
        freeRemovedBundles();
    }

    /** Frees them once every reader has ended the task that it is running now. */
    private void freeRemovedBundles() {
        List<Bundle> removed = store.takeRemovedBundles();
        if (removed.isEmpty()) {
            return;
        }
        AtomicInteger remainingCount = new AtomicInteger(readerLoops.size());
        Runnable countDown = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                removed.forEach(bundle -> bundle.getBody().release());
            }
        };
        for (EventLoop loop : readerLoops) {
            if (loop.isShuttingDown()) {
                loop.terminationFuture().addListener(terminated -> countDown.run());
            } else {
                loop.execute(countDown);
            }
        }
    }

    /** Returns whether a current bundle does not fit into the memory. */
    public boolean lacksMemory() {
        return store.unstoredBundles.getCount() > 0;
    }

    /** Takes time linear in the size of the directory. */
    public BundleStatistics getStatistics() {
        BundleStore.Snapshot snapshot = store.getSnapshot();
        int currentCount = 0;
        int awaitedCount = 0;
        for (int index = 0; snapshot != null && index < snapshot.directory().getSize(); index++) {
            Directory directory = snapshot.directory();
            Bundle bundle = snapshot.currentBundles().get(index);
            int asn = directory.getAsn(index);
            int epoch = directory.getEpoch(index);
            if (bundle != null) {
                currentCount += bundle.getEntryCount() > 0 ? 1 : 0;
            } else if (epoch > 0 && (replicator.isFetching(asn, epoch) || store.isAwaited(asn, epoch))) {
                awaitedCount++;
            }
        }
        return new BundleStatistics(
                snapshot == null ? 0 : snapshot.directory().getHeight(),
                currentCount,
                awaitedCount,
                store.countUnsavedBundles(),
                store.unstoredBundles.getCount(),
                store.unstoredBundles.sumBytes(),
                store.quota.getUsedBytes(),
                store.quota.getCapacityBytes(),
                counters.hits.get(),
                counters.misses.sum(),
                counters.awaitedLookups.sum(),
                counters.hostBytes.sum(),
                counters.relayBytes.sum(),
                counters.sentBytes.sum(),
                counters.refusedBundles.sum(),
                counters.sourceFaults.sum());
    }

    /** Call it after the links are closed, and not on an event loop. It waits for the pending writes to disk. */
    @Override
    public void close() {
        ticks.cancel(false);
        if (!eventLoop.isShuttingDown()) {
            eventLoop
                    .submit(() -> {
                        if (!isClosed) {
                            isClosed = true;
                            replicator.cancelFetches();
                            store.close();
                            freeRemovedBundles();
                        }
                    })
                    .awaitUninterruptibly();
        }
    }
}
