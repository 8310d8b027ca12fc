package org.hopproof.daemon.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Supplier;
import org.hopproof.gateway.client.Frames;

/** Passes one connection's frames for one verifier loop to their {@link SessionGroup}. Runs on the connection's loop. */
final class PartitionFeed {
    final SessionGroup group;
    private final FlowControl flow;
    private final FrameBuffer batch;

    PartitionFeed(SessionGroup group, FlowControl flow, ByteBufAllocator allocator) {
        this.group = group;
        this.flow = flow;
        batch = new FrameBuffer(allocator, this::submitBatch);
    }

    /** Appends one or more whole frames. */
    void addFrames(byte[] bytes, int start, int end) {
        batch.getBuffer(end - start).writeBytes(bytes, start, end - start);
    }

    /** Makes a session known to the group, in order with the frames. */
    void openSession(int sessionId, Supplier<ServerSession> factory) {
        group.addOpeningSession(factory);
        ByteBuf buffer = batch.getBuffer();
        Frames.writeHeader(buffer, Frames.OPEN, Integer.BYTES);
        buffer.writeInt(sessionId);
    }

    void flush() {
        batch.flush();
    }

    private void submitBatch(ByteBuf frames) {
        long arrivalNanos = group.loop.nanoClock.getAsLong();
        flow.addQueuedBytes(frames.capacity());
        group.loop.addBatch(() -> group.handleBatch(frames, arrivalNanos));
    }

    /** Drops the group's sessions with their watched routes. */
    void close() {
        try {
            flush();
        } finally {
            group.loop.addBatch(group::closeSessions);
        }
    }
}
