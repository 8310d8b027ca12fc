package org.hopproof.daemon.stream;

import static org.hopproof.core.crypto.Sha256.INT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.ResultCodec;

/**
 * One connection's sessions on one verifier loop. It passes them their requests and encodes their results into one buffer.
 * Runs on that event loop, except where a method says otherwise.
 */
final class SessionGroup {
    final RequestLoop loop;
    final FlowControl flow;
    final ByteBufAllocator allocator;
    private final int version;
    private final Queue<Supplier<ServerSession>> openingSessions = new ConcurrentLinkedQueue<>();
    private final Int2ObjectOpenHashMap<ServerSession> sessions = new Int2ObjectOpenHashMap<>();
    private final FrameBuffer output;
    private final Runnable flushTask = this::flushOutput;
    private boolean isFlushScheduled;

    SessionGroup(RequestLoop loop, FlowControl flow, ByteBufAllocator allocator, int version) {
        this.loop = loop;
        this.flow = flow;
        this.allocator = allocator;
        this.version = version;
        output = new FrameBuffer(allocator, flow::sendFrames);
    }

    /** Supplies the session for the next OPEN frame in this group's batches. Called on the connection's event loop. The session is
     * created on its own, so that it shares no cache line with that loop's objects.
     */
    void addOpeningSession(Supplier<ServerSession> factory) {
        openingSessions.add(factory);
    }

    /** Releases {@code batch}. */
    void handleBatch(ByteBuf batch, long arrivalNanos) {
        try {
            handleFrames(batch, SessionScheduler.toMillis(arrivalNanos));
        } catch (RuntimeException | Error e) {
            reportFailure(e);
        } finally {
            flow.releaseBatch(batch);
        }
    }

    /** One bulk copy fetches the batch from the other core's cache faster than the reads of its frames would. */
    private void handleFrames(ByteBuf batch, int arrivalMillis) {
        int limit = batch.writerIndex();
        byte[] frames = loop.getBatchArray(batch.capacity());
        batch.getBytes(0, frames, 0, limit);
        boolean mayBegin = loop.hasTimeLeft();
        boolean isShortOfMemory = flow.isQueueNearlyFull();
        for (int start = 0, end; start < limit && !flow.isClosed(); start = end) {
            int header = (int) INT.get(frames, start);
            int sessionId = (int) INT.get(frames, start + Frames.HEADER_LENGTH);
            end = start + Frames.HEADER_LENGTH + Frames.getBodyLength(header);
            if (Frames.getType(header) == Frames.OPEN) {
                sessions.put(sessionId, openingSessions.remove().get());
            } else if (Frames.getType(header) == Frames.CLOSE) {
                loop.endBatches();
                sessions.remove(sessionId).close();
            } else {
                ServerSession session = sessions.get(sessionId);
                session.recordArrival(Frames.getType(header));
                if (mayBegin) {
                    loop.scheduler.countBegunRequest();
                    session.beginRequest(frames, start, end, arrivalMillis);
                } else {
                    session.queueRequest(frames, start, end, arrivalMillis, isShortOfMemory);
                }
            }
        }
    }

    void closeSessions() {
        loop.endBatches();
        sessions.values().forEach(ServerSession::close);
        sessions.clear();
        output.flush();
    }

    /** After any failure results may be missing, so the connection is closed. */
    void reportFailure(Throwable failure) {
        if (!flow.isClosed()) {
            flow.abortConnection("an internal error", failure);
        }
    }

    boolean acceptsStaleMark() {
        return version >= Frames.STALE_MARK_VERSION;
    }

    void writeStaleMark(int sessionId, boolean isSet) {
        try {
            loop.resultStage.drainFrames();
            Frames.writeStaleMark(output.getBuffer(), sessionId, isSet);
            output.flush();
        } catch (RuntimeException | Error e) {
            reportFailure(e);
        }
    }

    /** Throws nothing, because the caller is a verifier in the middle of its own work. */
    void writeFrame(int type, int sessionId, int requestId, long routeId, Result result) {
        if (flow.isClosed()) {
            return;
        }
        try {
            ResultStage stage = loop.resultStage;
            int maxLength = ResultCodec.getMaxFixedLength(result);
            if (ResultCodec.hasVariablePart(result) || maxLength > stage.bytes.length) {
                stage.drainFrames();
                ResultCodec.writeFrame(output.getBuffer(), version, type, sessionId, requestId, routeId, result);
            } else {
                stage.reserveBytes(this, maxLength);
                stage.length = ResultCodec.putFrame(
                        stage.bytes, stage.length, version, type, sessionId, requestId, routeId, result);
            }
            // The flush runs after the loop's current work, so that the bursts of many verifiers share one write.
            if (!isFlushScheduled) {
                loop.eventLoop.execute(flushTask);
                isFlushScheduled = true;
            }
        } catch (RuntimeException | Error e) {
            reportFailure(e);
        }
    }

    /** Throws nothing, because the caller may be writing for another connection. */
    void appendFrames(byte[] frames, int length) {
        try {
            output.getBuffer(length).writeBytes(frames, 0, length);
        } catch (RuntimeException | Error e) {
            reportFailure(e);
        }
    }

    private void flushOutput() {
        isFlushScheduled = false;
        loop.resultStage.drainFrames();
        output.flush();
    }
}
