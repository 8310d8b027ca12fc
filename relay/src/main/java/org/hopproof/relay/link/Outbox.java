package org.hopproof.relay.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The frames on their way into one connection. Any event loop may add; the frames of one pass of that loop leave in one
 * write. While the connection keeps up they are only appended to a buffer, and otherwise they wait in a {@link
 * FairQueue}. Unsent bytes count against the {@link QueueBudget}, in whole chunks. Thread-safe.
 */
final class Outbox {
    private static final int CHUNK_LENGTH = 32 * 1024;

    /** A batch of this size gains nothing from waiting for the end of the pass. */
    private static final int FLUSH_BYTES = 128 * 1024;

    /** The replies of one write, after which other links have their turn. It covers a host's frame of 256 lookups. */
    private static final int MAX_REPLY_BYTES = 160 * 1024;

    /** With the two limits below, this bounds the bytes that a frame can wait behind in arrival order. */
    private static final int MAX_BUFFERED_BYTES = 1 << 20;

    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(128 * 1024, 256 * 1024);
    private static final long MAX_UNSENT_SOCKET_BYTES = 256 * 1024;

    /** The outboxes that the current pass of one event loop has added to. */
    private static final class Pass implements Runnable {
        final List<Outbox> outboxes = new ArrayList<>();

        @Override
        public void run() {
            for (int index = 0; index < outboxes.size(); index++) {
                outboxes.get(index).startFlush();
            }
            outboxes.clear();
        }
    }

    private static final FastThreadLocal<Pass> PASS = new FastThreadLocal<>() {
        @Override
        protected Pass initialValue() {
            return new Pass();
        }
    };

    private final Channel channel;
    private final QueueBudget budget;
    private final FairQueue backlog;
    private final Runnable flushTask = this::flushFrames;
    private final Runnable resumeTask = this::resumeReplies;
    private boolean isReplyScheduled;
    private List<ByteBuf> chunks = new ArrayList<>();
    private List<ByteBuf> spareChunks = new ArrayList<>();
    private @Nullable ByteBuf openChunk;
    private int bufferedBytes;

    /** {@link #bufferedBytes} and the bytes of the writes that have not completed. */
    private int unsentBytes;

    private @Nullable RequestQueue requests;
    private boolean isFlushPending;
    private boolean isFlushing;
    private boolean isClosed;

    Outbox(Channel channel, QueueBudget budget) {
        this.channel = channel;
        this.budget = budget;
        backlog = new FairQueue(budget);
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
    }

    /** Copies the readable bytes of {@code frame}, or drops them. The caller runs on {@code currentLoop}. */
    void sendFrame(EventExecutor currentLoop, int flowId, ByteBuf frame) {
        boolean isFirst;
        boolean isFull;
        synchronized (this) {
            if (isClosed) {
                return;
            }
            int previousBytes = bufferedBytes;
            if (bufferedBytes < MAX_BUFFERED_BYTES && backlog.isEmpty() && mayBuffer()) {
                appendFrame(frame);
            } else {
                int start = frame.readerIndex();
                boolean isReplies = frame.getByte(start + Frames.TYPE) == Frames.REPLIES;
                int target = isReplies ? frame.getInt(start + Frames.TARGET_HOST) : Frames.NO_HOST;
                backlog.offerFrame(flowId, target, ByteBufUtil.getBytes(frame));
            }
            isFirst = !isFlushPending;
            isFlushPending = true;
            isFull = previousBytes < FLUSH_BYTES && bufferedBytes >= FLUSH_BYTES;
        }
        if (isFull) {
            startFlush();
        } else if (isFirst) {
            Pass pass = PASS.get();
            if (pass.outboxes.isEmpty()) {
                currentLoop.execute(pass);
            }
            pass.outboxes.add(this);
        }
    }

    /** The first chunk needs no budget, so that connections that stall cannot stop those that keep up. */
    private boolean mayBuffer() {
        return channel.isWritable() && (unsentBytes < CHUNK_LENGTH || budget.getUsedBytes() < budget.limitBytes / 2);
    }

    private void addUnsentBytes(int byteCount) {
        int chunkCount = (unsentBytes + byteCount) / CHUNK_LENGTH - unsentBytes / CHUNK_LENGTH;
        unsentBytes += byteCount;
        if (chunkCount != 0) {
            budget.usedBytes.addAndGet((long) chunkCount * CHUNK_LENGTH);
        }
    }

    private void completeWrite(int byteCount) {
        synchronized (this) {
            addUnsentBytes(-byteCount);
            if (backlog.isEmpty() && !hasRequests()) {
                return;
            }
        }
        flushFrames();
    }

    private void appendFrame(ByteBuf frame) {
        int end = frame.writerIndex();
        bufferedBytes += frame.readableBytes();
        addUnsentBytes(frame.readableBytes());
        for (int offset = frame.readerIndex(); offset < end; ) {
            if (openChunk == null || !openChunk.isWritable()) {
                openChunk = channel.alloc().ioBuffer(CHUNK_LENGTH, CHUNK_LENGTH);
                chunks.add(openChunk);
            }
            int length = Math.min(end - offset, openChunk.writableBytes());
            openChunk.writeBytes(frame, offset, length);
            offset += length;
        }
    }

    private void startFlush() {
        if (channel.eventLoop().inEventLoop()) {
            flushFrames();
        } else if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(flushTask);
        }
    }

    /** Writes what the connection takes. Runs on the connection's event loop. */
    void flushFrames() {
        // A write changes the writability, whose event calls this again.
        if (isFlushing) {
            return;
        }
        isFlushing = true;
        try {
            boolean hasBacklog;
            do {
                hasBacklog = takeChunks();
                takeReplies();
                if (spareChunks.isEmpty()) {
                    return;
                }
                for (ByteBuf chunk : spareChunks) {
                    int byteCount = chunk.readableBytes();
                    channel.write(chunk).addListener(written -> completeWrite(byteCount));
                }
                spareChunks.clear();
                channel.flush();
            } while (hasBacklog && channel.isWritable());
            if (canReply() && !isReplyScheduled) {
                // A scheduled task lets the event loop poll its sockets first, so its links take turns.
                isReplyScheduled = true;
                channel.eventLoop().schedule(resumeTask, 0, TimeUnit.NANOSECONDS);
            }
        } finally {
            isFlushing = false;
        }
    }

    /** Has each flush answer some of {@code queue}, while the connection keeps up. Runs on the connection's event loop. */
    void setRequests(RequestQueue queue) {
        requests = queue;
    }

    private void resumeReplies() {
        isReplyScheduled = false;
        flushFrames();
    }

    private boolean hasRequests() {
        return requests != null && requests.hasSendableReplies();
    }

    private synchronized boolean canReply() {
        return hasRequests() && !isClosed && mayBuffer();
    }

    /** Adds replies to {@link #spareChunks}. */
    private void takeReplies() {
        if (requests == null || isReplyScheduled) {
            return;
        }
        try {
            for (int byteCount = 0; byteCount < MAX_REPLY_BYTES && canReply(); ) {
                ByteBuf replies = requests.pollReplies();
                spareChunks.add(replies);
                byteCount += replies.capacity();
                synchronized (this) {
                    addUnsentBytes(replies.readableBytes());
                }
            }
        } catch (IOException e) {
            requests.clear();
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    /** Moves the frames to write into {@link #spareChunks}, and returns whether more wait. */
    private synchronized boolean takeChunks() {
        isFlushPending = false;
        while (bufferedBytes < FLUSH_BYTES && mayBuffer()) {
            byte[] frame = backlog.pollFrame();
            if (frame == null) {
                break;
            }
            appendFrame(Unpooled.wrappedBuffer(frame));
        }
        List<ByteBuf> taken = chunks;
        chunks = spareChunks;
        spareChunks = taken;
        openChunk = null;
        bufferedBytes = 0;
        return !backlog.isEmpty();
    }

    synchronized void close() {
        isClosed = true;
        backlog.clear();
        addUnsentBytes(-bufferedBytes);
        bufferedBytes = 0;
        chunks.forEach(ByteBuf::release);
        chunks.clear();
        openChunk = null;
    }
}
