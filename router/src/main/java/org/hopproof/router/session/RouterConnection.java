package org.hopproof.router.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.verifier.VerifierClient;
import org.jspecify.annotations.Nullable;

/**
 * A router's BGP or BMP connection. Each read becomes a {@link MessageBatch}, and the batches are applied in order.
 * It stops reading while too many routes await their first verdict, so that TCP
 * slows a fast router and the verifier never has to refuse its routes, and it ends a session that exceeds a limit.
 *
 * <p>Runs on the {@link RouterContext#eventLoop} only.
 */
public abstract class RouterConnection extends ChannelInboundHandlerAdapter {
    /** Reading stops at this many routes a partition without a first verdict. The routes of one read can exceed it. */
    public static final int MAX_PENDING_ROUTES = 65_536;

    /** A route whose path differs from its predecessor's may need questions, and counts as this many routes. */
    public static final byte NEW_PATH_WEIGHT = 32;

    /** Reading also stops at this many batches that are being decoded, or that the verifier has not taken yet. */
    private static final int MAX_BATCH_COUNT = 16;

    /** One loop feeds all partitions of a connection, so more of them would mainly make the batches smaller. */
    private static final int MAX_PARTITION_COUNT = 8;

    /** The bytes a partition that one turn of the event loop reads, which bounds the delay to other connections. */
    private static final int READ_SIZE = 1 << 16;

    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(1 << 17, 1 << 18);

    /** The input, the output up to its high water mark and the parser, apart from the longest message. */
    private static final int BUFFER_BYTES = 1 << 20;

    private final ConfiguredRouter router;
    private final PartitionSession[] partitions;
    private final int maxRouteCount;
    private final ArrayDeque<MessageBatch> unappliedBatches = new ArrayDeque<>();

    /** Weak, so that an idle connection holds no buffers. */
    private final ArrayDeque<WeakReference<MessageBatch>> spareBatches = new ArrayDeque<>();

    /** Takes the next read. It has no whole message. */
    private @Nullable MessageBatch openBatch;

    private int batchCount;

    /** Why the input has ended. The session ends once the batches before that point are applied. */
    private @Nullable String inputEndCause;

    private boolean isApplying;
    private @Nullable Channel channel;
    private boolean isEstablished;
    private boolean isClosed;
    private boolean isBurstEndScheduled;
    private long usedBytes = BUFFER_BYTES;
    private long reportedBytes;

    /** Maintained by this connection's stores and partitions. */
    final NeighborCounts neighbors = new NeighborCounts();

    final int headerLength;
    int pendingWeight;
    int routeCount;

    protected RouterConnection(ConfiguredRouter router, int headerLength) {
        this.router = router;
        this.headerLength = headerLength;
        maxRouteCount = ListenerSettings.getMaxRouteCount(router.settings);
        VerifierClient client = router.context.verifier().createClient(router.describeSession());
        List<EventLoop> eventLoops = router.context.verifier().getEventLoops();
        partitions = new PartitionSession[Math.min(eventLoops.size(), MAX_PARTITION_COUNT)];
        int firstLoopIndex = router.getAddress().hashCode() * partitions.length;
        for (int index = 0; index < partitions.length; index++) {
            EventLoop eventLoop = eventLoops.get(Math.floorMod(firstLoopIndex + index, eventLoops.size()));
            partitions[index] = new PartitionSession(this, client, eventLoop);
        }
    }

    /** Returns the unchecked length, header included, that the header at {@code offset} states. */
    protected abstract int getMessageLength(byte[] bytes, int offset);

    /** Throws {@link MalformedMessageException} unless a message with {@code header} may follow those applied so far. */
    protected abstract void checkHeader(ByteReader header);

    protected abstract MessageBatch createBatch();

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
        return Objects.requireNonNull(channel, "the connection is not in a pipeline");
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

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        channel.config()
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(READ_SIZE * partitions.length).maxMessagesPerRead(1));
        channel.config().setWriteBufferWaterMark(WRITE_BUFFER);
        router.addConnection(this);
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object received) {
        ByteBuf bytes = (ByteBuf) received;
        try {
            if (!isClosed) {
                MessageBatch batch = openBatch == null ? createBatch() : openBatch;
                openBatch = batch;
                batch.appendBytes(bytes, this);
                if (batch.getMessageCount() > 0) {
                    submitBatch(batch);
                }
                scheduleBurstEnd();
            }
        } finally {
            bytes.release();
        }
    }

    private void submitBatch(MessageBatch batch) {
        openBatch = takeSpareBatch();
        openBatch.continueFrom(batch);
        batchCount++;
        batch.referenceCount = 1;
        unappliedBatches.add(batch);
        getContext().runCodecTask(batch.getLength(), batch::decodeMessages, this::handleFailure, () -> {
            batch.isDecoded = true;
            batch.countedBytes = batch.getByteCount();
            usedBytes += batch.countedBytes;
            scheduleBurstEnd();
        });
    }

    private MessageBatch takeSpareBatch() {
        while (!spareBatches.isEmpty()) {
            MessageBatch batch = spareBatches.pop().get();
            if (batch != null) {
                return batch;
            }
        }
        return createBatch();
    }

    final void releaseBatch(MessageBatch batch) {
        if (--batch.referenceCount == 0) {
            batchCount--;
            usedBytes -= batch.countedBytes;
            spareBatches.push(new WeakReference<>(batch));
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
        if (unappliedBatches.isEmpty() && !isClosed) {
            if (openBatch != null && openBatch.getLength() >= headerLength) {
                checkHeader(openBatch.getIncompleteMessage());
            }
            if (inputEndCause != null) {
                endSession(inputEndCause, Unpooled.EMPTY_BUFFER);
            }
        }
    }

    private boolean isWindowOpen() {
        return pendingWeight < MAX_PENDING_ROUTES * partitions.length;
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
            PartitionSession.executeTask(getContext().eventLoop(), () -> {
                isBurstEndScheduled = false;
                if (!isClosed && !isApplying) {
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
                getChannel()
                        .config()
                        .setAutoRead(isWindowOpen() && batchCount < MAX_BATCH_COUNT && !isHeaderUnchecked());
                onBurstEnd();
            }
        } catch (MalformedMessageException e) {
            onMalformedStream("malformed message: " + e.getMessage());
        } catch (RuntimeException e) {
            handleFailure(e);
        } finally {
            isApplying = false;
        }
    }

    /** Returns whether a long incomplete message awaits the check of its header, which bounds its length. */
    private boolean isHeaderUnchecked() {
        return !unappliedBatches.isEmpty() && openBatch != null && openBatch.getLength() > READ_SIZE;
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        endInput("the connection ended");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure instanceof IOException) {
            endInput(String.valueOf(failure.getMessage()));
            context.close();
        } else {
            handleFailure(failure);
        }
    }

    private void endInput(String cause) {
        if (inputEndCause == null) {
            inputEndCause = cause;
        }
        if (unappliedBatches.isEmpty()) {
            endSession(inputEndCause, Unpooled.EMPTY_BUFFER);
        } else {
            scheduleBurstEnd();
        }
    }

    private void handleFailure(Throwable failure) {
        getContext().log().error("{}: unexpected failure", router.describeSession(), failure);
        endSession(String.valueOf(failure.getMessage()), Unpooled.EMPTY_BUFFER);
    }
}
