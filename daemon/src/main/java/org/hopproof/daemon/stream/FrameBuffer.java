package org.hopproof.daemon.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects frames for another thread or a socket. Each buffer is sized from the last ones. Not thread-safe. */
final class FrameBuffer {
    private static final int MIN_CAPACITY = 1024;
    private static final int MAX_CAPACITY = 32 * 1024;

    /** Less than the capacity by more than a usual frame, so that a buffer does not outgrow it. */
    private static final int FULL_BYTES = 31 * 1024;

    private final ByteBufAllocator allocator;
    private final Consumer<ByteBuf> receiver;
    private @Nullable ByteBuf buffer;
    private int nextCapacity = MIN_CAPACITY;

    /** {@code receiver} takes ownership of each buffer. */
    FrameBuffer(ByteBufAllocator allocator, Consumer<ByteBuf> receiver) {
        this.allocator = allocator;
        this.receiver = receiver;
    }

    /** Returns the buffer to which the caller appends one whole frame. */
    ByteBuf getBuffer() {
        return getBuffer(MAX_CAPACITY - FULL_BYTES);
    }

    /** Returns the buffer to which the caller appends whole frames of {@code byteCount} bytes. */
    ByteBuf getBuffer(int byteCount) {
        if (buffer != null && buffer.writerIndex() + byteCount > MAX_CAPACITY) {
            flush();
        }
        if (buffer == null) {
            buffer = allocator.ioBuffer(Math.max(byteCount, nextCapacity));
        }
        return buffer;
    }

    void flush() {
        ByteBuf frames = buffer;
        if (frames != null) {
            buffer = null;
            nextCapacity = Math.max(
                    Math.max(MIN_CAPACITY, nextCapacity / 2),
                    Math.min(MAX_CAPACITY, 2 * Integer.highestOneBit(3 * frames.writerIndex() / 2)));
            receiver.accept(frames);
        }
    }
}
