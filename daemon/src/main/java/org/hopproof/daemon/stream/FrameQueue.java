package org.hopproof.daemon.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.hopproof.gateway.client.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Whole frames, first in and first out, in pages outside the heap. The pages grow with the queue, and an empty queue holds
 * none. Not thread-safe.
 */
final class FrameQueue {
    private static final int MIN_PAGE_BYTES = 1024;
    private static final int MAX_PAGE_BYTES = 32 * 1024;

    private static final class Page {
        final ByteBuf buffer;
        final ByteBuffer bytes;
        int start;
        int end;

        @Nullable
        Page next;

        Page(ByteBuf buffer) {
            this.buffer = buffer;
            bytes = buffer.nioBuffer(0, buffer.capacity());
        }
    }

    private final ByteBufAllocator allocator;
    private final LongConsumer memoryMeter;
    private @Nullable Page head;
    private @Nullable Page tail;
    private long capacityBytes;
    private int size;

    /** {@code memoryMeter} gets each change of the allocated bytes. */
    FrameQueue(ByteBufAllocator allocator, LongConsumer memoryMeter) {
        this.allocator = allocator;
        this.memoryMeter = memoryMeter;
    }

    int getSize() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Appends the frame from {@code start}, where its header is, to {@code end}. */
    void addFrame(byte[] frames, int start, int end) {
        Page page = tail;
        if (page == null || page.bytes.capacity() - page.end < end - start) {
            page = addPage(end - start);
        }
        page.bytes.put(page.end, frames, start, end - start);
        page.end += end - start;
        size++;
    }

    private Page addPage(int frameLength) {
        long pageBytes = Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES, Long.highestOneBit(capacityBytes)));
        Page page = new Page(allocator.directBuffer(Math.max(frameLength, (int) pageBytes)));
        if (tail == null) {
            head = page;
        } else {
            tail.next = page;
        }
        tail = page;
        recordMemory(page.bytes.capacity());
        return page;
    }

    /** Returns the 4 bytes at {@code offset} from the start of the first frame. */
    int peekInt(int offset) {
        Page page = getHead();
        return page.bytes.getInt(page.start + offset);
    }

    /** Moves the first frame to the start of {@code target}, and returns its length with the header. */
    int pollFrame(byte[] target) {
        Page page = getHead();
        int length = Frames.HEADER_LENGTH + Frames.getBodyLength(page.bytes.getInt(page.start));
        page.bytes.get(page.start, target, 0, length);
        page.start += length;
        size--;
        if (page.start == page.end) {
            removeHead();
        }
        return length;
    }

    void clear() {
        size = 0;
        while (head != null) {
            removeHead();
        }
    }

    private Page getHead() {
        if (head == null) {
            throw new IllegalStateException("the frame queue is empty");
        }
        return head;
    }

    private void removeHead() {
        Page page = getHead();
        head = page.next;
        tail = head == null ? null : tail;
        page.buffer.release();
        recordMemory(-page.bytes.capacity());
    }

    private void recordMemory(int byteCount) {
        capacityBytes += byteCount;
        memoryMeter.accept(byteCount);
    }
}
