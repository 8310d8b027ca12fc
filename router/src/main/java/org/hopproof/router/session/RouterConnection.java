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
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.verifier.VerifierClient;
import org.jspecify.annotations.Nullable;

/**
 * A router's BGP or BMP connection. It stops reading while too many routes await their first verdict, so that TCP
 * slows a fast router and the verifier never has to refuse its routes, and it ends a session that exceeds a limit.
 *
 * <p>Runs on the {@link RouterContext#eventLoop} only.
 */
public abstract class RouterConnection extends ChannelInboundHandlerAdapter {
    /** Reading stops at this many routes a partition without a first verdict. The routes of one read can exceed it. */
    public static final int MAX_PENDING_ROUTES = 65_536;

    /** A route whose path differs from its predecessor's may need questions, and counts as this many routes. */
    public static final byte NEW_PATH_WEIGHT = 32;

    /** Reading also stops at this many bytes a partition that the verifier's event loops have not taken yet. */
    private static final int MAX_QUEUED_BYTES = 1 << 19;

    /** One loop feeds all partitions of a connection, so more of them would mainly make the batches smaller. */
    private static final int MAX_PARTITION_COUNT = 8;

    /** The bytes a partition that one turn of the event loop reads, which bounds the delay to other connections. */
    private static final int READ_SIZE = 1 << 16;

    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(1 << 17, 1 << 18);

    /** The input, the output up to its high water mark and the parser, apart from the longest message. */
    private static final int BUFFER_BYTES = 1 << 20;

    private final ConfiguredRouter router;
    private final PartitionSession[] partitions;
    private final int headerLength;
    private final int maxRouteCount;
    private final ByteReader message = new ByteReader();
    private final ByteReader unread = new ByteReader();

    /** Small enough for the CPU cache, unless a message is longer. */
    private byte[] input = new byte[1 << 15];

    private int inputLength;
    private @Nullable Channel channel;
    private boolean isEstablished;
    private boolean isClosed;
    private boolean isBurstEndScheduled;
    private long usedBytes = BUFFER_BYTES;
    private long reportedBytes;

    /** Maintained by this connection's stores and partitions. */
    final NeighborCounts neighbors = new NeighborCounts();

    int pendingWeight;
    long queuedBytes;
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

    /** Returns the length of the message, header included, that starts with {@code header}. */
    protected abstract int readMessageLength(ByteReader header);

    /**
     * Loads the table slots of the coming {@code messages} into the CPU cache, since a miss for each route would take a
     * fifth of the loop. The bytes are unchecked and may end inside a message. Must have no other effect.
     */
    protected abstract void prefetchSlots(ByteReader messages);

    /** Handles one whole message. A {@link MalformedMessageException} goes to {@link #onMalformedStream}. */
    protected abstract void onMessage(ByteReader message);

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

    final RouterContext getContext() {
        return router.context;
    }

    final PartitionSession getPartition(long contentHash) {
        return partitions[(int) (((contentHash >>> 32) * partitions.length) >>> 32)];
    }

    public final boolean hasPendingVerdicts() {
        return pendingWeight > 0;
    }

    /** Counts memory against the {@link RouterMemory} bound, which is checked after each read. */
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
            while (bytes.isReadable() && !isClosed) {
                int count = Math.min(bytes.readableBytes(), input.length - inputLength);
                bytes.readBytes(input, inputLength, count);
                inputLength += count;
                handleMessages();
            }
        } catch (MalformedMessageException e) {
            onMalformedStream("malformed message: " + e.getMessage());
        } finally {
            bytes.release();
        }
    }

    /**
     * Handles the whole messages of {@link #input} in place, and keeps the rest. Netty's frame decoder would take a
     * tenth of the loop for its buffer slices; see journal/routers-throughput.md.
     */
    private void handleMessages() {
        unread.wrap("input", input, inputLength);
        prefetchSlots(message.copyRange("message", unread));
        int length = 0;
        while (unread.getRemaining() >= headerLength && !isClosed) {
            length = readMessageLength(message.copyRange("message", unread));
            if (length > unread.getRemaining()) {
                break;
            }
            onMessage(unread.readField("message", length, message));
            if (routeCount > maxRouteCount) {
                onRouteLimit("the router sent more than max_routes = " + maxRouteCount + " routes");
            }
        }
        System.arraycopy(input, inputLength - unread.getRemaining(), input, 0, unread.getRemaining());
        inputLength = unread.getRemaining();
        if (length > input.length) {
            input = Arrays.copyOf(input, length);
        }
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        if (isClosed) {
            return;
        }
        for (PartitionSession partition : partitions) {
            partition.sendBatch();
        }
        long growthBytes = usedBytes + queuedBytes + input.length + neighbors.getByteCount() - reportedBytes;
        reportedBytes += growthBytes;
        RouterMemory memory = getContext().memory();
        if (memory.addUsage(growthBytes)) {
            finishBurst();
        } else {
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
                if (!isClosed) {
                    finishBurst();
                }
            });
        }
    }

    private void finishBurst() {
        getChannel()
                .config()
                .setAutoRead(pendingWeight < MAX_PENDING_ROUTES * partitions.length
                        && queuedBytes < (long) MAX_QUEUED_BYTES * partitions.length);
        onBurstEnd();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        endSession("the connection ended", Unpooled.EMPTY_BUFFER);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (!(failure instanceof IOException)) {
            getContext().log().error("{}: unexpected failure", router.describeSession(), failure);
        }
        endSession(String.valueOf(failure.getMessage()), Unpooled.EMPTY_BUFFER);
    }
}
