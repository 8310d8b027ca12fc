package org.hopproof.lab.workload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.gateway.client.UpdateCodec;

/**
 * Millions of updates or results in their wire form, outside the heap, where they cause no GC pause. One thread adds them; afterwards any
 * number of threads may read updates, and one thread may read results.
 */
final class RecordPool {
    private static final int CHUNK_BYTES = 4 << 20;
    private static final int MAX_RECORD_BYTES = 256 << 10;

    @FunctionalInterface
    interface ResultVisitor {
        void visitResult(int index, long location);
    }

    private final List<ByteBuf> chunks = new ArrayList<>();
    private final Queue<ByteBuf> spareChunks;

    RecordPool() {
        this(new ArrayDeque<>());
    }

    /** Uses the chunks of {@link #allocateChunks} before it allocates any. */
    RecordPool(Queue<ByteBuf> spareChunks) {
        this.spareChunks = spareChunks;
    }

    /** Adds chunks for {@code byteCount} bytes of records to {@code target}, with their pages faulted in. */
    static void allocateChunks(long byteCount, Queue<ByteBuf> target) {
        for (long remaining = byteCount; remaining > 0; remaining -= CHUNK_BYTES - MAX_RECORD_BYTES) {
            target.add(allocateChunk());
        }
    }

    private static ByteBuf allocateChunk() {
        return Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(CHUNK_BYTES)).clear();
    }

    /** Returns the record's location. {@code update} must have passed {@link UpdateCodec#checkSize}. */
    long addUpdate(Update update) {
        long location = beginRecord();
        UpdateCodec.writeUpdate(getChunk(location), update, false);
        return endRecord(location);
    }

    void addResult(int index, long latencyNanos, Result result) {
        long location = beginRecord();
        ResultCodec.writeResult(getChunk(location).writeInt(index).writeLong(latencyNanos), result);
        endRecord(location);
    }

    /** Passes the index and the location of every record of a pool of results. */
    void visitResults(ResultVisitor visitor) {
        for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            ByteBuf chunk = chunks.get(chunkIndex);
            for (int start = 0; start < chunk.writerIndex(); start = chunk.getInt(start)) {
                visitor.visitResult(
                        chunk.getInt(start + Integer.BYTES), (long) chunkIndex << 32 | (start + Integer.BYTES));
            }
        }
    }

    void readUpdate(long location, Update update) {
        String problem = UpdateCodec.readUpdate(getChunk(location), (int) location, getEnd(location), update);
        if (problem != null) {
            throw new IllegalStateException("a stored update is malformed: " + problem);
        }
    }

    /** Fills {@code result} and returns its latency in nanoseconds. */
    long readResult(long location, Result result) {
        ByteBuf chunk = getChunk(location).readerIndex((int) location + Integer.BYTES);
        long latencyNanos = chunk.readLong();
        ResultCodec.readResult(chunk, getEnd(location), result);
        return latencyNanos;
    }

    /** A location is a chunk's index and an offset in it. The four bytes before that offset hold the record's end. */
    private long beginRecord() {
        if (chunks.isEmpty() || chunks.get(chunks.size() - 1).writableBytes() < MAX_RECORD_BYTES) {
            ByteBuf spare = spareChunks.poll();
            chunks.add(spare != null ? spare : allocateChunk());
        }
        int chunkIndex = chunks.size() - 1;
        return (long) chunkIndex << 32 | chunks.get(chunkIndex).writeInt(0).writerIndex();
    }

    private long endRecord(long location) {
        ByteBuf chunk = getChunk(location);
        chunk.setInt((int) location - Integer.BYTES, chunk.writerIndex());
        return location;
    }

    private int getEnd(long location) {
        return getChunk(location).getInt((int) location - Integer.BYTES);
    }

    private ByteBuf getChunk(long location) {
        return chunks.get((int) (location >>> 32));
    }
}
