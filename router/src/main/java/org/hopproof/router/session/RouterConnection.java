package org.hopproof.router.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.timeout.IdleState;
import java.net.SocketAddress;
import java.util.List;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.verifier.VerifierClient;
import org.jspecify.annotations.Nullable;

/**
 * A router's BGP or BMP connection, which applies its messages as they are read. It pauses while too many routes await their
 * first verdict, so that the verifier never has to refuse its routes, and it ends a session that exceeds a limit.
 *
 * <p>Runs on its {@link RouterLoop}, unless a method says otherwise.
 */
public abstract class RouterConnection {
    /** One loop feeds all partitions of a connection, so more of them would mainly make the batches smaller. */
    static final int MAX_PARTITION_COUNT = 8;

    /** A smaller connection uses one partition, whose fixed cost for each read and in memory it then has only once. */
    private static final int MIN_SPREAD_ROUTE_COUNT = 1 << 14;

    /** An allowance for the objects and the buffers of a connection without routes. */
    private static final int FIXED_BYTES = 1 << 14;

    /** So many words that a partition has not applied yet weigh as much as a route that awaits its verdict. */
    private static final int WORDS_PER_WEIGHT = 8;

    private final ConfiguredRouter router;
    private final PartitionSession[] partitions;
    private final RouterChannelHandler channelHandler;
    private boolean isApplying;
    private volatile boolean isEstablished;
    private volatile @Nullable FirstTable firstTable;
    private boolean isClosed;
    private boolean isBurstEndScheduled;
    private long usedBytes = FIXED_BYTES;
    private long reportedBytes;
    private long attributeBytes;
    private long reportedAttributeBytes;
    private int reportedWeight;

    /** Maintained by this connection's stores and partitions. */
    final NeighborCounts neighbors = new NeighborCounts();

    final RouteStores stores = new RouteStores();
    final int headerLength;
    int pendingWeight;
    int unappliedWordCount;
    int routeCount;

    protected RouterConnection(ConfiguredRouter router, int headerLength) {
        this.router = router;
        this.headerLength = headerLength;
        VerifierClient client = router.context.verifier().createClient(router.describeSession());
        List<EventLoop> eventLoops = router.context.verifier().getEventLoops();
        partitions = new PartitionSession[Math.min(eventLoops.size(), MAX_PARTITION_COUNT)];
        int firstLoopIndex = router.getAddress().hashCode();
        for (int index = 0; index < partitions.length; index++) {
            EventLoop eventLoop = eventLoops.get(Math.floorMod(firstLoopIndex + index, eventLoops.size()));
            partitions[index] = new PartitionSession(this, client, eventLoop);
        }
        channelHandler = new RouterChannelHandler(this, router.context.loop());
    }

    protected abstract void onSessionStart(SocketAddress localAddress);

    /** Throws {@link MalformedMessageException} unless a message with {@code header} may follow those applied so far. */
    protected abstract void checkHeader(ByteReader header);

    /** Returns the unchecked length, header included, that the header at {@code offset} of {@code input} states. */
    protected abstract int getMessageLength(byte[] input, int offset);

    /**
     * Fills {@code target} and returns true if {@code message} has a valid header and only announces routes. It must have no
     * effect, and a message for which it returns true must not change its result for another.
     */
    protected abstract boolean scanMessage(ByteReader message, ScannedMessage target);

    /** Applies a scanned message and returns true, if its attributes are known. Otherwise it has no effect. */
    protected abstract boolean applyKnownUpdate(ScannedMessage message);

    /** Decodes and applies a message. A {@link MalformedMessageException} ends the session. */
    protected abstract void handleMessage(ByteReader message);

    /** Returns the {@link VerifiedFields} of the message that is being applied. */
    protected abstract Update readCurrentRoute();

    /** Returns whether its stores have {@link RouteStore.Owner#readVerifiedRoute}. Thread-safe. */
    protected abstract boolean keepsAttributes();

    /** Called only while the session is established and open. */
    protected abstract LeakInspector createInspector();

    /** Returns whether the router gets rejections over this established session. Thread-safe. */
    protected boolean takesRejections() {
        return false;
    }

    /** Returns the routes that should have this network's import token, and lack it. Thread-safe. */
    protected int countMissingTokens() {
        return 0;
    }

    /** Returns whether an End-of-RIB or the end of a refresh that the router has offered is outstanding. */
    protected boolean awaitsEndOfRib() {
        return false;
    }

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

    /** Moves the socket to {@link RouterLoop#socketLoop}, for a session that writes much and reads almost nothing. */
    protected final void moveSocket() {
        channelHandler.moveSocket();
    }

    /** A change is followed by {@link #onBurstEnd}. */
    public final boolean isWritable() {
        return channelHandler.isWritable();
    }

    /**
     * Runs {@code task} on the socket's loop, in order with the writes to the channel. {@code completion} then runs on the
     * connection's loop, in the order of these calls and even if the session has ended.
     */
    public final void executeOnSocketLoop(Runnable task, Runnable completion) {
        if (getChannel().eventLoop().inEventLoop()) {
            try {
                task.run();
            } finally {
                completion.run();
            }
            return;
        }
        RouterContext.executeTask(getChannel().eventLoop(), () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                // No later message may follow the missing ones.
                getChannel().close();
                getContext().log().error("{}: unexpected failure", router.describeSession(), e);
            }
            RouterContext.executeTask(getContext().getEventLoop(), () -> {
                completion.run();
                scheduleBurstEnd();
            });
        });
    }

    public final RouterContext getContext() {
        return router.context;
    }

    /** Returns the index of the partition for a new path. */
    final int selectPartition(long fieldHash) {
        return routeCount < MIN_SPREAD_ROUTE_COUNT ? 0 : (int) (((fieldHash >>> 32) * partitions.length) >>> 32);
    }

    final PartitionSession getPartition(int index) {
        return partitions[index];
    }

    final boolean isEstablished() {
        return isEstablished;
    }

    final boolean isClosed() {
        return isClosed;
    }

    public final boolean hasPendingVerdicts() {
        return pendingWeight > 0;
    }

    /** Counts memory against the {@link RouterMemory} bound, which is checked after each read. */
    public final void addMemoryUsage(long byteCount) {
        usedBytes += byteCount;
    }

    /** As {@link #addMemoryUsage}, for attributes outside the heap. */
    public final void addAttributeUsage(long byteCount) {
        attributeBytes += byteCount;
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

    /** Reports that the router sends its routes in this session, from now on. */
    protected final void startFirstTable() {
        firstTable = new FirstTable(awaitsEndOfRib(), System.nanoTime());
    }

    /** Thread-safe. */
    final RouterStatus.TableState getTableState() {
        FirstTable table = firstTable;
        if (table == null) {
            return RouterStatus.TableState.ABSENT;
        }
        return table.isComplete(System.nanoTime()) ? RouterStatus.TableState.COMPLETE : RouterStatus.TableState.LOADING;
    }

    /** Sends {@code lastMessage} if the socket accepts it at once, and closes the connection. */
    protected final void endSession(String cause, ByteBuf lastMessage) {
        if (isClosed) {
            lastMessage.release();
            return;
        }
        isClosed = true;
        getContext().log().info("{}: closed: {}", router.describeSession(), cause);
        router.removeConnection(this, isEstablished);
        getContext().memory().addUsage(-reportedBytes);
        getContext().memory().addAttributeUsage(-reportedAttributeBytes);
        getContext().loop().changeWeight(reportedWeight, 0);
        for (PartitionSession partition : partitions) {
            partition.close();
        }
        getChannel().writeAndFlush(lastMessage);
        getChannel().close();
        onSessionEnd();
    }

    /** Runs {@code task} on the connection's loop unless the session has ended by then. A failure ends it. Thread-safe. */
    final void executeInSession(Runnable task) {
        RouterContext.executeTask(getContext().getEventLoop(), () -> {
            try {
                if (!isClosed) {
                    task.run();
                }
            } catch (RuntimeException | Error e) {
                handleFailure(e);
            }
        });
    }

    final void startSession(SocketAddress localAddress) {
        router.addConnection(this);
        onSessionStart(localAddress);
    }

    /** Applies the whole messages among the first {@code length} of {@code bytes}, and returns the length of those. */
    final int applyInput(byte[] bytes, int length) {
        long arrivalNanos = System.nanoTime();
        int appliedLength = length;
        isApplying = true;
        try {
            appliedLength = getContext().loop().dispatcher.applyMessages(this, bytes, length);
            for (int index = 0; index < partitions.length && !isClosed; index++) {
                partitions[index].sendChanges(arrivalNanos);
            }
        } catch (MalformedMessageException e) {
            onMalformedStream("malformed message: " + e.getMessage());
        } finally {
            isApplying = false;
        }
        finishBurst();
        return appliedLength;
    }

    final void checkRouteLimit() {
        int maxRouteCount = router.getMaxRouteCount();
        if (routeCount > maxRouteCount) {
            onRouteLimit("the router sent more than max_routes = " + maxRouteCount + " routes");
        }
    }

    private void checkMemoryLimit() {
        long growthBytes = usedBytes + neighbors.getByteCount() - reportedBytes;
        long attributeGrowthBytes = attributeBytes - reportedAttributeBytes;
        reportedBytes += growthBytes;
        reportedAttributeBytes = attributeBytes;
        RouterMemory memory = getContext().memory();
        boolean fitsHeap = growthBytes == 0 || memory.addUsage(growthBytes);
        boolean fitsAttributes = attributeGrowthBytes == 0 || memory.addAttributeUsage(attributeGrowthBytes);
        if (!fitsHeap || !fitsAttributes) {
            String cause = "the routers of this host have reached their memory limit at "
                    + (memory.getUsedBytes() >> 20) + " MiB; give the node a larger heap";
            logWarning(cause);
            router.recordMemoryLimit();
            onResourceLimit(cause);
        }
    }

    /** Ends the burst after the verdicts that other partitions have queued already, so that they share one flush. */
    final void scheduleBurstEnd() {
        if (!isBurstEndScheduled) {
            isBurstEndScheduled = true;
            executeInSession(() -> {
                isBurstEndScheduled = false;
                finishBurst();
            });
        }
    }

    private void finishBurst() {
        if (!isClosed && !isApplying) {
            onBurstEnd();
        }
        if (!isClosed && !isApplying) {
            int weight = pendingWeight + unappliedWordCount / WORDS_PER_WEIGHT;
            getContext().loop().changeWeight(reportedWeight, weight);
            reportedWeight = weight;
            channelHandler.setWindowOpen(getContext().loop().mayRead(weight));
            FirstTable table = firstTable;
            if (table != null) {
                table.recordBurst(
                        routeCount, pendingWeight > 0 || unappliedWordCount > 0, awaitsEndOfRib(), System.nanoTime());
            }
            checkMemoryLimit();
        }
    }

    final void handleFailure(Throwable failure) {
        getContext().log().error("{}: unexpected failure", router.describeSession(), failure);
        endSession(String.valueOf(failure.getMessage()), Unpooled.EMPTY_BUFFER);
    }
}
