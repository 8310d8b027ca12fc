package org.hopproof.daemon.stream;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.gateway.client.UpdateCodec;

/**
 * One connection's sessions on one verifier loop. It decodes their requests and encodes their results into one buffer.
 * Runs on that event loop, except where a method says otherwise.
 */
final class SessionGroup {
    /** One for each event loop, so that its memory does not grow with the connections. */
    private static final class Scratch {
        final Update update = new Update();
        byte[] frames = {};
    }

    private static final FastThreadLocal<Scratch> SCRATCH = new FastThreadLocal<>() {
        @Override
        protected Scratch initialValue() {
            return new Scratch();
        }
    };

    final EventLoop eventLoop;
    private final FlowControl flow;
    private final int version;
    private final Queue<ServerSession> openingSessions = new ConcurrentLinkedQueue<>();
    private final Int2ObjectOpenHashMap<ServerSession> sessions = new Int2ObjectOpenHashMap<>();
    private final List<ServerSession.Binding> batchBindings = new ArrayList<>();
    private final FrameBuffer output;
    private final Runnable flushTask = this::flushOutput;
    private boolean isFlushScheduled;
    private long arrivalNanos;

    SessionGroup(EventLoop eventLoop, FlowControl flow, ByteBufAllocator allocator, int version) {
        this.eventLoop = eventLoop;
        this.flow = flow;
        this.version = version;
        output = new FrameBuffer(allocator, flow::sendFrames);
    }

    /** Supplies the session for the next OPEN frame in this group's batches. Called on the connection's event loop. */
    void addOpeningSession(ServerSession session) {
        openingSessions.add(session);
    }

    /** Releases {@code frames}. After any failure results may be missing, so the connection is closed. */
    void handleBatch(ByteBuf frames, long batchArrivalNanos) {
        arrivalNanos = batchArrivalNanos;
        try {
            try {
                handleFrames(frames);
            } finally {
                endBatches();
            }
        } catch (RuntimeException | Error e) {
            flow.abortConnection("an internal error", e);
        } finally {
            flow.releaseBatch(frames);
        }
    }

    /** One bulk copy fetches the batch from the other core's cache faster than the reads of its frames would. */
    private void handleFrames(ByteBuf batch) {
        Scratch scratch = SCRATCH.get();
        int limit = batch.writerIndex();
        if (scratch.frames.length < limit) {
            scratch.frames = new byte[batch.capacity()];
        }
        byte[] frames = scratch.frames;
        batch.getBytes(0, frames, 0, limit);
        for (int start = 0; start < limit && !flow.isClosed(); ) {
            int header = (int) INT.get(frames, start);
            int body = start + Frames.HEADER_LENGTH;
            start = body + Frames.getBodyLength(header);
            handleFrame(Frames.getType(header), frames, body, start, scratch.update);
        }
    }

    /** Begins the current batch on a verifier session that has not been used in it yet. */
    long joinBatch(ServerSession.Binding binding) {
        batchBindings.add(binding);
        return arrivalNanos;
    }

    private void endBatches() {
        while (!batchBindings.isEmpty()) {
            batchBindings.remove(batchBindings.size() - 1).endBatch();
        }
    }

    private void handleUpdate(int type, byte[] frames, int body, int end, Update update) {
        int sessionId = (int) INT.get(frames, body);
        ServerSession session = sessions.get(sessionId);
        int requestId = (int) INT.get(frames, body + 4);
        String error = UpdateCodec.readUpdate(frames, body + (type == Frames.VERIFY ? 8 : 16), end, update);
        if (type == Frames.VERIFY && error == null) {
            session.verify(requestId, update, UpdateCodec.isEvidenceRequested(frames, body + 8));
        } else if (type == Frames.VERIFY) {
            writeResult(sessionId, requestId, Result.refuse(Reason.MALFORMED_PATH, error));
        } else if (error == null) {
            session.announce(requestId, (long) LONG.get(frames, body + 8), update);
        } else {
            long routeId = (long) LONG.get(frames, body + 8);
            session.withdraw(routeId);
            writeRouteResult(sessionId, requestId, routeId, Result.refuse(Reason.MALFORMED_PATH, error));
        }
    }

    private void handleFrame(int type, byte[] frames, int body, int end, Update update) {
        int sessionId = (int) INT.get(frames, body);
        switch (type) {
            case Frames.VERIFY, Frames.ANNOUNCE -> handleUpdate(type, frames, body, end, update);
            case Frames.WITHDRAW -> sessions.get(sessionId).withdraw((long) LONG.get(frames, body + 4));
            case Frames.CLOSE -> {
                endBatches();
                sessions.remove(sessionId).close();
            }
            default -> sessions.put(sessionId, openingSessions.remove());
        }
    }

    void closeSessions() {
        sessions.values().forEach(ServerSession::close);
        sessions.clear();
        output.flush();
    }

    void writeResult(int sessionId, int requestId, Result result) {
        writeFrame(Frames.RESULT, sessionId, requestId, 0, result);
    }

    void writeRouteResult(int sessionId, int requestId, long routeId, Result result) {
        writeFrame(Frames.ROUTE_RESULT, sessionId, requestId, routeId, result);
    }

    void abortConnection(String cause) {
        flow.abortConnection(cause, null);
    }

    boolean isCongested() {
        return flow.isCongested();
    }

    void writeVerdictChange(int sessionId, long routeId, Result result) {
        writeFrame(Frames.VERDICT_CHANGE, sessionId, 0, routeId, result);
    }

    /** Throws nothing, because the caller is a verifier in the middle of its own work. */
    private void writeFrame(int type, int sessionId, int requestId, long routeId, Result result) {
        if (flow.isClosed()) {
            return;
        }
        try {
            ResultCodec.writeFrame(output.getBuffer(), version, type, sessionId, requestId, routeId, result);
            // The flush runs after the loop's current work, so that the bursts of many verifiers share one write.
            if (!isFlushScheduled) {
                eventLoop.execute(flushTask);
                isFlushScheduled = true;
            }
        } catch (RuntimeException | Error e) {
            flow.abortConnection("an internal error", e);
        }
    }

    private void flushOutput() {
        isFlushScheduled = false;
        output.flush();
    }
}
