package org.hopproof.http.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A FIFO of request bytes: in memory up to a limit, and past it in an unlinked temporary file. Not thread-safe. */
final class InputSpool implements Closeable {
    private static final int BLOCK_LENGTH = 64 << 10;
    private static final long MAX_TOTAL_FILE_LENGTH = 1L << 30;

    private final int maxMemoryLength;
    private final AtomicLong totalFileLength;
    private final Queue<byte[]> blocks = new ArrayDeque<>();
    private int memoryLength;
    private @Nullable FileChannel file;
    private long readOffset;
    private long writeOffset;

    /** @param totalFileLength the length of the files of all spools of the host, which this one keeps up to date */
    InputSpool(int maxMemoryLength, AtomicLong totalFileLength) {
        this.maxMemoryLength = maxMemoryLength;
        this.totalFileLength = totalFileLength;
    }

    /** Returns whether the files of the host's spools are at their limit, so that the caller must stop reading. */
    boolean isFull() {
        return totalFileLength.get() >= MAX_TOTAL_FILE_LENGTH;
    }

    /** Returns the space in use: the bytes in memory, and the whole file until it has been read to its end. */
    long getLength() {
        return memoryLength + writeOffset;
    }

    void append(ByteBuf content) throws IOException {
        int length = content.readableBytes();
        if (writeOffset == 0 && memoryLength + length <= maxMemoryLength) {
            if (length > 0) {
                blocks.add(ByteBufUtil.getBytes(content));
                memoryLength += length;
            }
            return;
        }
        if (file == null) {
            file = FileChannel.open(
                    Files.createTempFile("hopproof-batch", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        while (content.isReadable()) {
            int writtenLength = content.readBytes(file, writeOffset, content.readableBytes());
            writeOffset += writtenLength;
            totalFileLength.addAndGet(writtenLength);
        }
    }

    /** Removes and returns the next bytes, or null when there are none. */
    byte @Nullable [] pollBlock() throws IOException {
        byte[] block = blocks.poll();
        if (block != null) {
            memoryLength -= block.length;
            return block;
        }
        if (file == null || writeOffset == 0) {
            return null;
        }
        ByteBuffer target = ByteBuffer.allocate((int) Math.min(BLOCK_LENGTH, writeOffset - readOffset));
        while (target.hasRemaining()) {
            if (file.read(target, readOffset + target.position()) < 0) {
                throw new IOException("the spool file ends before offset " + writeOffset);
            }
        }
        readOffset += target.capacity();
        if (readOffset == writeOffset) {
            file.truncate(0);
            totalFileLength.addAndGet(-writeOffset);
            readOffset = 0;
            writeOffset = 0;
        }
        return target.array();
    }

    @Override
    public void close() throws IOException {
        totalFileLength.addAndGet(-writeOffset);
        if (file != null) {
            file.close();
        }
    }
}
