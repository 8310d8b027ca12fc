package org.hopproof.daemon.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.gateway.client.UpdateCodec;
import org.hopproof.verifier.VerifierSession;
import org.jspecify.annotations.Nullable;

/**
 * One connection's sessions on one verifier loop. It decodes their requests and encodes their results into one buffer.
 * Runs on that event loop, except where a method says otherwise.
 */
final class SessionGroup {
    /** One set for each event loop, so that its memory does not grow with the connections. */
    private static final FastThreadLocal<Update[]> UPDATES = new FastThreadLocal<>() {
        @Override
        protected Update[] initialValue() {
            return Stream.generate(Update::new)
                    .limit(VerifierSession.PREFETCH_COUNT)
                    .toArray(Update[]::new);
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

    private void handleFrames(ByteBuf frames) {
        Update[] updates = UPDATES.get();
        for (int start = 0, limit = frames.writerIndex(); start < limit && !flow.isClosed(); ) {
            int decodedCount = decodeUpdates(frames, start, updates);
            for (int index = 0; index < Math.max(1, decodedCount); index++) {
                int header = frames.getInt(start);
                int body = start + Frames.HEADER_LENGTH;
                start = body + Frames.getBodyLength(header);
                if (decodedCount > 0) {
                    submitUpdate(Frames.getType(header), frames, body, updates[index]);
                } else {
                    handleFrame(Frames.getType(header), frames, body, start, updates[0]);
                }
            }
        }
    }

    /** Decodes and prefetches the frames from {@code firstStart} on that hold well-formed updates; returns how many. */
    private int decodeUpdates(ByteBuf frames, int firstStart, Update[] updates) {
        int count = 0;
        for (int start = firstStart, limit = frames.writerIndex(); start < limit && count < updates.length; count++) {
            int header = frames.getInt(start);
            int type = Frames.getType(header);
            int body = start + Frames.HEADER_LENGTH;
            start = body + Frames.getBodyLength(header);
            if ((type != Frames.VERIFY && type != Frames.ANNOUNCE)
                    || readUpdate(type, frames, body, start, updates[count]) != null) {
                break;
            }
            sessions.get(frames.getInt(body)).prefetchUpdate(updates[count]);
        }
        return count;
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

    private void submitUpdate(int type, ByteBuf frames, int body, Update update) {
        ServerSession session = sessions.get(frames.getInt(body));
        int requestId = frames.getInt(body + 4);
        if (type == Frames.VERIFY) {
            session.verify(requestId, update, UpdateCodec.isEvidenceRequested(frames, body + 8));
        } else {
            session.announce(requestId, frames.getLong(body + 8), update);
        }
    }

    /** Handles a frame that holds no update, or a malformed one. */
    private void handleFrame(int type, ByteBuf frames, int body, int end, Update scratch) {
        int sessionId = frames.getInt(body);
        switch (type) {
            case Frames.VERIFY, Frames.ANNOUNCE -> {
                Result refusal = Result.refuse(Reason.MALFORMED_PATH, readUpdate(type, frames, body, end, scratch));
                if (type == Frames.VERIFY) {
                    writeResult(sessionId, frames.getInt(body + 4), refusal);
                } else {
                    long routeId = frames.getLong(body + 8);
                    sessions.get(sessionId).withdraw(routeId);
                    writeRouteResult(sessionId, frames.getInt(body + 4), routeId, refusal);
                }
            }
            case Frames.WITHDRAW -> sessions.get(sessionId).withdraw(frames.getLong(body + 4));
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

    /** Decodes the update of a VERIFY or ANNOUNCE frame. Returns why it is malformed, or null. */
    private static @Nullable String readUpdate(int type, ByteBuf frames, int body, int end, Update update) {
        return UpdateCodec.readUpdate(frames, body + (type == Frames.VERIFY ? 8 : 16), end, update);
    }

    void writeResult(int sessionId, int requestId, Result result) {
        writeFrame(Frames.RESULT, sessionId, requestId, 0, result);
    }

    void writeRouteResult(int sessionId, int requestId, long routeId, Result result) {
        writeFrame(Frames.ROUTE_RESULT, sessionId, requestId, routeId, result);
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
