package org.hopproof.daemon.stream;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one connection's frames, counts its buffers, and pauses reading while they are too many. Thread-safe. */
final class FlowControl {
    private static final Logger LOG = LoggerFactory.getLogger(FlowControl.class);
    /** The scheduler refuses requests before they take this much, so reading pauses only while a verifier loop stalls. */
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    private static final int MAX_UNSENT_BYTES = 4 << 20;

    /** What Netty and TLS hold for a write besides its bytes. */
    private static final int WRITE_OVERHEAD_BYTES = 512;

    private final Channel channel;
    private final BufferBudget.Account account;
    private final BufferBudget.Account refusedAccount;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong refusedBytes = new AtomicLong();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Runnable updateTask = this::updateReading;

    // Confined to the channel's event loop.
    private int inputBytes;
    private long lastWriteNanos = System.nanoTime();

    FlowControl(Channel channel, BufferBudget budget, BufferBudget refusedRouteBudget) {
        this.channel = channel;
        account = budget.openAccount(() -> abortConnection(
                "the buffers of all stream clients are at their limit, and this client holds most", null));
        refusedAccount = refusedRouteBudget.openAccount(() -> abortConnection(
                "the refused routes of all stream clients are at their limit, and this client has most", null));
    }

    /** Returns whether the connection has ended, so that its requests and results can be dropped. */
    boolean isClosed() {
        return account.isClosed();
    }

    /** Closes the socket at once, without the unsent frames. */
    void abortConnection(String cause, @Nullable Throwable failure) {
        close();
        LOG.warn("closing the stream connection from {}: {}", channel.remoteAddress(), cause, failure);
        // From the first handler, because TLS would wait to send its closing message.
        channel.eventLoop().execute(() -> {
            ChannelHandlerContext first = channel.pipeline().firstContext();
            if (first != null) {
                first.close();
            }
        });
    }

    void close() {
        account.close();
        refusedAccount.close();
    }

    /** Records the buffer that holds an incomplete frame. Called on the channel's event loop. */
    void setInputBytes(int byteCount) {
        account.addBytes((long) byteCount - inputBytes);
        inputBytes = byteCount;
    }

    /** Records a change of the requests that wait for a verifier loop or for their turn on it. */
    void addQueuedBytes(long byteCount) {
        queuedBytes.addAndGet(byteCount);
        account.addBytes(byteCount);
        resumeIfReleased(byteCount);
    }

    /** Records a change of the refused routes that wait for their verdicts. */
    void addRefusedBytes(long byteCount) {
        refusedBytes.addAndGet(byteCount);
        refusedAccount.addBytes(byteCount);
        resumeIfReleased(byteCount);
    }

    void releaseBatch(ByteBuf batch) {
        int capacity = batch.capacity();
        batch.release();
        addQueuedBytes(-capacity);
    }

    private void resumeIfReleased(long byteCount) {
        if (byteCount < 0 && !channel.config().isAutoRead() && !isClosed() && mayRead()) {
            channel.eventLoop().execute(updateTask);
        }
    }

    /** Returns whether a third more of the waiting requests would pause reading. */
    boolean isQueueNearlyFull() {
        long queued = queuedBytes.get();
        return queued + queued / 3 > MAX_QUEUED_BYTES;
    }

    /** Takes ownership of {@code frames} and sends them. */
    void sendFrames(ByteBuf frames) {
        int byteCount = frames.capacity() + WRITE_OVERHEAD_BYTES;
        account.addBytes(byteCount);
        if (isClosed()) {
            frames.release();
            return;
        }
        unsentBytes.addAndGet(byteCount);
        channel.writeAndFlush(frames, channel.newPromise().addListener(write -> {
            unsentBytes.addAndGet(-byteCount);
            account.addBytes(-byteCount);
            lastWriteNanos = System.nanoTime();
            if (write.isSuccess()) {
                updateReading();
            } else {
                channel.close();
            }
        }));
    }

    /** Called on the channel's event loop. */
    void updateReading() {
        if (channel.config().isAutoRead() != mayRead()) {
            channel.config().setAutoRead(!channel.config().isAutoRead());
            // A release on another thread may have missed the change.
            channel.config().setAutoRead(mayRead());
        }
    }

    /** Returns whether the unsent results alone pause reading. */
    boolean isCongested() {
        long unsent = unsentBytes.get();
        return unsent > MAX_UNSENT_BYTES || account.isOverShare(unsent);
    }

    private boolean mayRead() {
        long queued = queuedBytes.get();
        long unsent = unsentBytes.get();
        return queued <= MAX_QUEUED_BYTES
                && unsent <= MAX_UNSENT_BYTES
                && !account.isOverShare(queued + unsent)
                && !refusedAccount.isOverShare(refusedBytes.get());
    }

    /** Returns the time for which frames have waited while none was written. Called on the channel's event loop. */
    long getStallNanos() {
        if (unsentBytes.get() == 0) {
            lastWriteNanos = System.nanoTime();
        }
        return System.nanoTime() - lastWriteNanos;
    }
}
