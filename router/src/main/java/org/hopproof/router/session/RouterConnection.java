package org.hopproof.router.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.timeout.IdleState;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.verifier.VerifierClient;
import org.jspecify.annotations.Nullable;

/**
 * A router's BGP or BMP connection, which applies the {@link MessageBatch batches} of its socket in order. It pauses while
 * too many routes await their first verdict, so that the verifier never has to refuse its routes, and it ends a session
 * that exceeds a limit.
 *
 * <p>Runs on the {@link RouterContext#tableLoop}, unless a method says otherwise.
 */
public abstract class RouterConnection {
    /** Batches wait at this many routes a partition without a first verdict. The routes of one batch can exceed it. */
    public static final int MAX_PENDING_ROUTES = 65_536;

    /** The window grows with this many partitions. Beyond that, routes queue so long that some miss their deadline. */
    private static final int MAX_WINDOW_PARTITION_COUNT = 3;

    /** A route whose path differs from its predecessor's may need questions, and counts as this many routes. */
    public static final byte NEW_PATH_WEIGHT = 32;

    /** Reading stops at this many batches that the verifier has not taken yet. */
    public static final int MAX_BATCH_COUNT = 16;

    /** One loop feeds all partitions of a connection, so more of them would mainly make the batches smaller. */
    private static final int MAX_PARTITION_COUNT = 8;

    /** The bytes a partition that one turn of the event loop reads, which bounds the delay to other connections. */
    private static final int READ_SIZE = 1 << 16;

    /** An allowance for the open batch and the unsent output. Batches in use are counted by their size. */
    private static final int BUFFER_BYTES = 1 << 20;

    private final ConfiguredRouter router;
    private final PartitionSession[] partitions;
    private final int maxRouteCount;
    private final RouterChannelHandler channelHandler;
    private final ArrayDeque<MessageBatch> unappliedBatches = new ArrayDeque<>();

    /** Why the input has ended. The session ends once the batches before that point are applied. */
    private @Nullable String inputEndCause;

    private boolean isApplying;
    private boolean isEstablished;
    private boolean isClosed;
    private boolean isBurstEndScheduled;
    private long usedBytes = BUFFER_BYTES;
    private long reportedBytes;

    /** Maintained by this connection's stores and partitions. */
    final NeighborCounts neighbors = new NeighborCounts();

    final int headerLength;
    final int maxMessageLength;
    int pendingWeight;
    int routeCount;

    protected RouterConnection(ConfiguredRouter router, int headerLength, int maxMessageLength) {
        this.router = router;
        this.headerLength = headerLength;
        this.maxMessageLength = maxMessageLength;
        maxRouteCount = ListenerSettings.getMaxRouteCount(router.settings);
        VerifierClient client = router.context.verifier().createClient(router.describeSession());
        List<EventLoop> eventLoops = router.context.verifier().getEventLoops();
        partitions = new PartitionSession[Math.min(eventLoops.size(), MAX_PARTITION_COUNT)];
        int firstLoopIndex = router.getAddress().hashCode() * partitions.length;
        for (int index = 0; index < partitions.length; index++) {
            EventLoop eventLoop = eventLoops.get(Math.floorMod(firstLoopIndex + index, eventLoops.size()));
            partitions[index] = new PartitionSession(this, client, eventLoop);
        }
        channelHandler = new RouterChannelHandler(this, router.context, READ_SIZE * partitions.length);
    }

    protected abstract void onSessionStart(SocketAddress localAddress);

    /** Throws {@link MalformedMessageException} unless a message with {@code header} may follow those applied so far. */
    protected abstract void checkHeader(ByteReader header);

    /** Called on the socket's loop. */
    protected abstract MessageBatch createBatch();

    /** Reports that a timeout of {@link #setIdleTimeouts} has passed. */
    protected void onIdle(IdleState idleState) {}

    /** Returns what the operator must know of this session, as a clause without its subject, or null. Thread-safe. */
    protected @Nullable String findWarning() {
        return null;
    }

    /** Follows each burst of messages or of verdicts. */
    protected void onBurstEnd() {}

    /** Called once, when the session ends for any reason. Its routes are no longer watched by then. */
    protected void onSessionEnd() {}

    /** Must end the session. */
    protected void onMalformedStream(String cause) {
        endSession(cause, Unpooled.EMPTY_BUFFER);
    }

    /** Must end the session. */
    protected void onRouteLimit(String cause) {
        endSession(cause, Unpooled.EMPTY_BUFFER);
    }

    /** Must end the session. */
    protected void onResourceLimit(String cause) {
        endSession(cause, Unpooled.EMPTY_BUFFER);
    }

    public final Channel getChannel() {
        return channelHandler.getChannel();
    }

    /** Returns the handler for the connection's pipeline. Thread-safe. */
    public final ChannelHandler getChannelHandler() {
        return channelHandler;
    }

    /** Replaces the timeouts. 0 disables one. */
    protected final void setIdleTimeouts(int readSeconds, int writeSeconds) {
        channelHandler.setIdleTimeouts(readSeconds, writeSeconds);
    }

    public final RouterContext getContext() {
        return router.context;
    }

    final PartitionSession getPartition(long contentHash) {
        return partitions[(int) (((contentHash >>> 32) * partitions.length) >>> 32)];
    }

    final boolean isClosed() {
        return isClosed;
    }

    public final boolean hasPendingVerdicts() {
        return pendingWeight > 0;
    }

    /** Counts memory against the {@link RouterMemory} bound, which is checked after each batch. */
    public final void addMemoryUsage(long byteCount) {
        usedBytes += byteCount;
    }

    public final void logWarning(String warning) {
        router.warnings.logWarning(router.describeSession(), warning);
    }

    public final void countFirstAsMismatch() {
        router.countFirstAsMismatch();
    }

    protected final void markEstablished(String event) {
        isEstablished = true;
        router.addEstablishedSession();
        getContext().log().info("{}: {}", router.describeSession(), event);
    }

    /** Sends {@code lastMessage} if the socket accepts it at once, and closes the connection. */
    protected final void endSession(String cause, ByteBuf lastMessage) {
        if (isClosed) {
            lastMessage.release();
            return;
        }
        isClosed = true;
        unappliedBatches.clear();
        getContext().log().info("{}: closed: {}", router.describeSession(), cause);
        router.removeConnection(this, isEstablished);
        getContext().memory().addUsage(-reportedBytes);
        for (PartitionSession partition : partitions) {
            partition.close();
        }
        getChannel().writeAndFlush(lastMessage);
        getChannel().close();
        onSessionEnd();
    }

    /** Runs {@code task} on the table loop unless the session has ended by then. A failure ends it. Thread-safe. */
    final void executeInSession(Runnable task) {
        executeOnTableLoop(() -> {
            if (!isClosed) {
                task.run();
            }
        });
    }

    private void executeOnTableLoop(Runnable task) {
        RouterContext.executeTask(getContext().tableLoop(), () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                handleFailure(e);
            }
        });
    }

    /**
     * Runs {@code task}, which decodes or encodes about {@code byteCount} bytes, and then {@code completion} on the table
     * loop, even if the session has ended. A failure ends it. Thread-safe.
     */
    public final void runCodecTask(int byteCount, Runnable task, Runnable completion) {
        Executor executor = byteCount < RouterContext.MIN_OFFLOADED_BYTES
                ? Runnable::run
                : getContext().codecExecutor();
        RouterContext.executeTask(executor, () -> {
            try {
                task.run();
                executeOnTableLoop(completion);
            } catch (RuntimeException | Error e) {
                executeInSession(() -> handleFailure(e));
            }
        });
    }

    final void startSession(SocketAddress localAddress) {
        router.addConnection(this);
        onSessionStart(localAddress);
    }

    final void enqueueBatch(MessageBatch batch) {
        unappliedBatches.add(batch);
    }

    final void onBatchDecoded(MessageBatch batch) {
        batch.isDecoded = true;
        batch.referenceCount = 1;
        batch.countedBytes = batch.getByteCount();
        usedBytes += batch.countedBytes;
        scheduleBurstEnd();
    }

    final void releaseBatch(MessageBatch batch) {
        if (--batch.referenceCount == 0) {
            usedBytes -= batch.countedBytes;
            channelHandler.recycleBatch(batch);
        }
    }

    private void applyDecodedBatches() {
        while (!unappliedBatches.isEmpty()
                && unappliedBatches.element().isDecoded
                && (isWindowOpen() || inputEndCause != null)) {
            MessageBatch batch = unappliedBatches.remove();
            batch.applyMessages(this);
            if (isClosed) {
                return;
            }
            for (PartitionSession partition : partitions) {
                partition.sendChanges(batch);
            }
            releaseBatch(batch);
            checkMemoryLimit();
        }
        if (unappliedBatches.isEmpty() && inputEndCause != null) {
            endSession(inputEndCause, Unpooled.EMPTY_BUFFER);
        }
    }

    private boolean isWindowOpen() {
        return pendingWeight < MAX_PENDING_ROUTES * Math.min(partitions.length, MAX_WINDOW_PARTITION_COUNT);
    }

    final void checkRouteLimit() {
        if (routeCount > maxRouteCount) {
            onRouteLimit("the router sent more than max_routes = " + maxRouteCount + " routes");
        }
    }

    private void checkMemoryLimit() {
        long growthBytes = usedBytes + neighbors.getByteCount() - reportedBytes;
        reportedBytes += growthBytes;
        RouterMemory memory = getContext().memory();
        if (!memory.addUsage(growthBytes)) {
            String cause = "the routers of this host exceed their memory limit of " + (memory.getLimitBytes() >> 20)
                    + " MiB; give the node a larger heap";
            logWarning(cause);
            onResourceLimit(cause);
        }
    }

    /** Ends the burst after the verdicts that other partitions have queued already, so that they share one flush. */
    final void scheduleBurstEnd() {
        if (!isBurstEndScheduled) {
            isBurstEndScheduled = true;
            executeInSession(() -> {
                isBurstEndScheduled = false;
                if (!isApplying) {
                    finishBurst();
                }
            });
        }
    }

    private void finishBurst() {
        isApplying = true;
        try {
            applyDecodedBatches();
            if (!isClosed) {
                onBurstEnd();
            }
        } catch (MalformedMessageException e) {
            onMalformedStream("malformed message: " + e.getMessage());
        } finally {
            isApplying = false;
        }
    }

    final void endInput(String cause) {
        if (inputEndCause == null) {
            inputEndCause = cause;
        }
        scheduleBurstEnd();
    }

    final void handleFailure(Throwable failure) {
        getContext().log().error("{}: unexpected failure", router.describeSession(), failure);
        endSession(String.valueOf(failure.getMessage()), Unpooled.EMPTY_BUFFER);
    }
}
