package org.hopproof.gateway.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.gateway.client.UpdateCodec;
import org.hopproof.node.verifier.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one connection whose verifiers share an event loop. It decodes their requests and encodes their
 * results into one buffer. Runs on that event loop, except where a method says otherwise.
 */
final class SessionGroup implements BatchQueue.BatchHandler {
    private static final int WRITE_THRESHOLD_BYTES = 32 * 1024;
    private static final Result OVERLOADED = Result.refuse(Reason.OVERLOADED, null);

    private final ServerConnection connection;
    private final ByteBufAllocator allocator;
    private final EventLoop eventLoop;
    private final Queue<Verifier> openingVerifiers = new ConcurrentLinkedQueue<>();
    private final Int2ObjectOpenHashMap<ServerSession> sessions = new Int2ObjectOpenHashMap<>();
    private final Update update = new Update();
    private final Runnable flushTask = this::runScheduledFlush;
    private @Nullable ByteBuf output;
    private boolean isFlushScheduled;

    SessionGroup(ServerConnection connection, ByteBufAllocator allocator, EventLoop eventLoop) {
        this.connection = connection;
        this.allocator = allocator;
        this.eventLoop = eventLoop;
    }

    /** Supplies the verifier for the next OPEN frame in this group's batches. Called on the connection's event loop. */
    void addOpeningVerifier(Verifier verifier) {
        openingVerifiers.add(verifier);
    }

    @Override
    public void handleBatch(ByteBuf frames, int timeLimitMillis) {
        for (int start = 0, limit = frames.writerIndex(); start < limit; ) {
            int header = frames.getInt(start);
            int body = start + Frames.HEADER_LENGTH;
            start = body + Frames.getBodyLength(header);
            try {
                handleFrame(Frames.getType(header), frames, body, start, timeLimitMillis);
            } catch (RuntimeException e) {
                connection.abortConnection(e);
            }
        }
        connection.releaseBatch(frames);
    }

    private void handleFrame(int type, ByteBuf frames, int body, int end, int timeLimitMillis) {
        if (type == Frames.ERROR) {
            sessions.values().forEach(ServerSession::close);
            sessions.clear();
            return;
        }
        int sessionId = frames.getInt(body);
        switch (type) {
            case Frames.VERIFY -> {
                ServerSession session = sessions.get(sessionId);
                Result refusal = timeLimitMillis == 0 ? OVERLOADED : readUpdate(frames, body + 8, end);
                if (refusal == null) {
                    session.verify(
                            frames.getInt(body + 4),
                            update,
                            UpdateCodec.isEvidenceRequested(frames, body + 8),
                            timeLimitMillis);
                } else {
                    writeResult(sessionId, frames.getInt(body + 4), refusal);
                }
            }
            case Frames.ANNOUNCE -> {
                ServerSession session = sessions.get(sessionId);
                long routeId = frames.getLong(body + 8);
                Result refusal = readUpdate(frames, body + 16, end);
                if (refusal == null) {
                    session.announce(frames.getInt(body + 4), routeId, update, timeLimitMillis);
                } else {
                    session.withdraw(routeId);
                    writeRouteResult(sessionId, frames.getInt(body + 4), routeId, refusal);
                }
            }
            case Frames.WITHDRAW -> sessions.get(sessionId).withdraw(frames.getLong(body + 4));
            case Frames.CLOSE -> sessions.remove(sessionId).close();
            default -> {
                sessions.put(sessionId, new ServerSession(this, sessionId, openingVerifiers.remove()));
                Frames.writeSessionText(getOutput(), Frames.OPENED, sessionId, "");
            }
        }
    }

    /** Decodes into {@link #update}, or returns the refusal of a malformed one. */
    private @Nullable Result readUpdate(ByteBuf frames, int index, int end) {
        String problem = UpdateCodec.readUpdate(frames, index, end, update);
        return problem == null ? null : Result.refuse(Reason.MALFORMED_PATH, problem);
    }

    void writeResult(int sessionId, int requestId, Result result) {
        ByteBuf buffer = getOutput();
        int start = Frames.beginFrame(buffer);
        finishResult(buffer.writeInt(sessionId).writeInt(requestId), start, Frames.RESULT, result);
    }

    void writeRouteResult(int sessionId, int requestId, long routeId, Result result) {
        ByteBuf buffer = getOutput();
        int start = Frames.beginFrame(buffer);
        buffer.writeInt(sessionId).writeInt(requestId).writeLong(routeId);
        finishResult(buffer, start, Frames.ROUTE_RESULT, result);
    }

    void writeVerdictChange(int sessionId, long routeId, Result result) {
        ByteBuf buffer = getOutput();
        int start = Frames.beginFrame(buffer);
        finishResult(buffer.writeInt(sessionId).writeLong(routeId), start, Frames.VERDICT_CHANGE, result);
    }

    private void finishResult(ByteBuf buffer, int start, int type, Result result) {
        ResultCodec.writeResult(buffer, result);
        Frames.endFrame(buffer, start, type);
        if (buffer.writerIndex() >= WRITE_THRESHOLD_BYTES) {
            flushOutput();
        }
    }

    /** The flush runs after the loop's current work, so that the bursts of many verifiers share one write. */
    private ByteBuf getOutput() {
        if (output == null) {
            output = allocator.ioBuffer(2048);
        }
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            eventLoop.execute(flushTask);
        }
        return output;
    }

    private void runScheduledFlush() {
        isFlushScheduled = false;
        flushOutput();
    }

    private void flushOutput() {
        ByteBuf buffer = output;
        if (buffer != null) {
            output = null;
            connection.sendFrames(buffer);
        }
    }
}
