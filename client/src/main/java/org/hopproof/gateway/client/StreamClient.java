package org.hopproof.gateway.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a host's stream listener, shared by any number of sessions. It does not allocate per request.
 * Requests made during one event loop task are sent together when the task ends.
 *
 * <p>Every request gets exactly one result. The client itself refuses a request as {@code unreachable} once the
 * connection has ended, as {@code timeout} when the node does not reply, and as {@code overloaded} when the node does
 * not read. Once it has answered an announcement, the listener hears nothing of that route's earlier paths. It disconnects after
 * 10 s of silence, whatever the timeout, and never reconnects.
 *
 * <p>While the node refuses a flood of routes, the client refuses those beyond a session's {@link SendWindow} itself. It sends
 * them later, and their verdicts arrive as changes, like those of the routes that the node has refused. The same holds for all
 * routes while the node does not read.
 *
 * <p>The constructor and every method must be called on one event loop. {@link VerifyClient} is the thread-safe facade.
 */
public final class StreamClient {
    private static final int TICK_MILLIS = 50;
    private static final int MAX_SILENCE_TICKS = 10_000 / TICK_MILLIS;

    /** Less than the capacity by more than a usual request, so that the buffer does not grow. */
    private static final int WRITE_THRESHOLD_BYTES = 31 * 1024;

    private static final int OUTPUT_CAPACITY = 32 * 1024;

    /** A verdict's 200 ms at 1,000,000 updates a second, each with the link tokens of five hops. */
    private static final int MAX_UNSENT_BYTES = 64 * 1024 * 1024;

    /** The node's own result for a route that stays watched. */
    private static final Result DEFERRED = Result.refuse(Reason.OVERLOADED, null);

    /** The node's own result for an announcement whose route was changed first. */
    static final Result SUPERSEDED =
            Result.refuse(Reason.NONE, "the route was replaced or withdrawn before its verdict was ready");

    final FloodDetector floodDetector = new FloodDetector();
    private final Address address;
    private final Channel channel;
    private final Future<?> ticker;
    private final int timeoutTicks;
    private final Int2ObjectOpenHashMap<StreamSession> sessions = new Int2ObjectOpenHashMap<>();
    private final PendingRequests pending = new PendingRequests(sessions);
    private final Set<StreamSession> deferringSessions = new HashSet<>();
    private final Set<StreamSession> repeatingSessions = new HashSet<>();
    private final ResultQueue ownResults;
    private final Update deferredUpdate = new Update();
    private final Runnable flushTask = this::runScheduledFlush;

    /** Full buffers that wait for the TLS handshake. The channel counts unsent bytes only after it. */
    private final Queue<ByteBuf> handshakeBacklog = new ArrayDeque<>();

    private final Result timedOut;
    private final Result overloaded;
    private @Nullable Result disconnected;
    private @Nullable ByteBuf output;
    private long handshakeBacklogBytes;
    private boolean isSecured;
    private boolean isServing;
    private HostLoad load = HostLoad.NORMAL;
    private boolean isFlushScheduled;
    private int nextSessionId;

    /** Time is counted in ticks, so that a pause of this process does not expire results that wait in the socket. */
    private int tick;

    private int lastReadTick;

    /** Starts connecting. {@code timeout} bounds the wait for each result, the connection's set-up included. */
    public StreamClient(
            Transport transport, EventLoop eventLoop, Address address, Fingerprint hostFingerprint, Duration timeout) {
        this(transport, eventLoop, address, hostFingerprint, timeout, false);
    }

    /**
     * With {@code acceptsStaleMark} every listener must implement {@link StreamListener#onStaleMark}. The node then keeps a
     * session of any size through a log outage.
     */
    public StreamClient(
            Transport transport,
            EventLoop eventLoop,
            Address address,
            Fingerprint hostFingerprint,
            Duration timeout,
            boolean acceptsStaleMark) {
        this.address = address;
        ownResults = new ResultQueue(eventLoop);
        timeoutTicks = (int) (timeout.toMillis() / TICK_MILLIS) + 1;
        timedOut = Result.refuse(Reason.TIMEOUT, "no result from " + address + " in " + timeout.toMillis() + " ms");
        overloaded = Result.refuse(Reason.OVERLOADED, "the send queue to " + address + " is full");
        SslContext tls = PinnedTls.createClientContext(null, hostFingerprint::equals);
        ChannelFuture connected = transport.connect(eventLoop, address, created -> {
            created.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
            created.pipeline().addLast(tls.newHandler(created.alloc()), new ReplyDecoder());
        });
        channel = connected.channel();
        ticker = eventLoop.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::advanceTick), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        Frames.writeGreeting(
                getOutput(), Frames.HELLO, acceptsStaleMark ? Frames.VERSION : Frames.STALE_MARK_VERSION - 1);
        connected.addListener(future -> {
            if (!future.isSuccess()) {
                disconnect(future.cause());
            }
        });
    }

    /** Opens a session as network {@code asn}. */
    public StreamSession openSession(int asn, String credential, StreamListener listener) {
        return openSession(asn, credential, listener, false);
    }

    /** With {@code appliesStaleMark}, the listener must be a {@link RouteSource}, and gets changes in place of the mark. */
    StreamSession openSession(int asn, String credential, StreamListener listener, boolean appliesStaleMark) {
        StreamSession session = new StreamSession(this, nextSessionId++, listener, appliesStaleMark);
        if (disconnected != null) {
            session.opened.completeExceptionally(new IOException(disconnected.detail));
            return session;
        }
        sessions.put(session.id, session);
        ByteBuf buffer = getOutput();
        int start = Frames.beginFrame(buffer);
        buffer.writeInt(session.id).writeInt(asn).writeCharSequence(credential, UTF_8);
        Frames.endFrame(buffer, start, Frames.OPEN);
        return session;
    }

    public boolean isClosed() {
        return disconnected != null;
    }

    /** Returns whether the host's last heartbeat said that it is ready and in contact with the federation. */
    public boolean isServing() {
        return isServing;
    }

    /** Returns the load in the host's last heartbeat. */
    public HostLoad getLoad() {
        return load;
    }

    /** Returns the time since the host last sent anything, without the pauses of this event loop. */
    public int getSilenceMillis() {
        return (tick - lastReadTick) * TICK_MILLIS;
    }

    /** Ends the connection and refuses the requests that have no result, during this call. */
    public void close() {
        disconnect("the client closed the connection");
        ownResults.deliverResults();
    }

    void sendRequest(StreamSession session, int type, long tag, long routeId, Update update, boolean withEvidence) {
        String problem = UpdateCodec.checkSize(update);
        if (problem != null) {
            refuseRequest(session, type, tag, routeId, Result.refuse(Reason.MALFORMED_PATH, problem));
            return;
        }
        if (session.window.isLimited() || findRefusal(session) != null) {
            byte[] bytes = UpdateCodec.encodeUpdate(update, withEvidence);
            sendEncoded(session, type, tag, routeId, bytes, 0, bytes.length);
            return;
        }
        ByteBuf buffer = beginRequest(session, type, tag, routeId, UpdateCodec.computeLength(update));
        UpdateCodec.writeUpdate(buffer, update, withEvidence);
        writeIfFull(buffer);
    }

    void sendEncoded(StreamSession session, int type, long tag, long routeId, byte[] bytes, int start, int end) {
        Result refusal = findRefusal(session);
        if (type == Frames.ANNOUNCE
                && mustDefer(session, routeId, refusal)
                && deferRoute(session, routeId, bytes, start, end)) {
            ownResults.addResult(session.listener, tag, DEFERRED);
        } else if (refusal != null) {
            refuseRequest(session, type, tag, routeId, refusal);
        } else {
            writeIfFull(beginRequest(session, type, tag, routeId, end - start).writeBytes(bytes, start, end - start));
        }
    }

    /** The window holds back only new, ascending routes, which take the least memory. */
    private boolean mustDefer(StreamSession session, long routeId, @Nullable Result refusal) {
        return refusal == null
                ? session.window.isLimited() && !session.window.admitRoute(tick) && routeId > session.maxRouteId
                : refusal.reason == Reason.OVERLOADED;
    }

    private boolean deferRoute(StreamSession session, long routeId, byte[] bytes, int start, int end) {
        if (session.deferredRoutes == null) {
            session.deferredRoutes = new DeferredRoutes(channel.alloc());
            deferringSessions.add(session);
        }
        int keptEnd = session.routeSource == null ? end : start;
        boolean isNew = routeId > session.maxRouteId;
        boolean isDeferred = isNew
                ? session.deferredRoutes.addRoute(routeId, bytes, start, keptEnd)
                : session.deferredRoutes.addUnorderedRoute(routeId, bytes, start, keptEnd);
        if (isDeferred) {
            session.recordRoute(routeId, true);
        }
        if (isDeferred && !isNew) {
            session.outdatedRoutes.recordUnsentAnnouncement(routeId);
        }
        return isDeferred;
    }

    private void sendWaitingRoutes() {
        if (!deferringSessions.isEmpty()) {
            deferringSessions.removeIf(this::sendDeferredRoutes);
        }
        if (!repeatingSessions.isEmpty()) {
            repeatingSessions.removeIf(this::repeatMarkedRoutes);
        }
    }

    /** Returns whether no route is left. It waits for the earlier requests, since a repetition would supersede one of its route. */
    private boolean repeatMarkedRoutes(StreamSession session) {
        MarkedRoutes routes = Objects.requireNonNull(session.markedRoutes);
        if (findRefusal(session) == null && !pending.hasRequestBefore(session.firstUnmarkedRequestId)) {
            for (int count = session.window.takeSpareCount(tick); count > 0 && routes.hasRouteToRepeat(); count--) {
                sendDeferredRoute(session, routes.pollRouteToRepeat(), Unpooled.EMPTY_BUFFER);
            }
        }
        return !routes.hasRouteToRepeat();
    }

    /** Returns whether no route is left. No request waits for their results, which therefore count as changes. */
    private boolean sendDeferredRoutes(StreamSession session) {
        DeferredRoutes routes = Objects.requireNonNull(session.deferredRoutes);
        int spareCount = session.window.takeSpareCount(tick);
        routes.sendRoutes(
                findRefusal(session) == null ? spareCount : 0,
                (routeId, update) -> sendDeferredRoute(session, routeId, update));
        session.deferredRoutes = routes.isEmpty() ? null : routes;
        return routes.isEmpty();
    }

    private void sendDeferredRoute(StreamSession session, long routeId, ByteBuf copy) {
        if (session.routeSource == null) {
            writeIfFull(beginFrame(session, Frames.ANNOUNCE, pending.skipId(), routeId, copy.readableBytes())
                    .writeBytes(copy));
            return;
        }
        deferredUpdate.clear();
        session.routeSource.readRoute(routeId, deferredUpdate);
        ByteBuf buffer = beginFrame(
                session, Frames.ANNOUNCE, pending.skipId(), routeId, UpdateCodec.computeLength(deferredUpdate));
        UpdateCodec.writeUpdate(buffer, deferredUpdate, false);
        writeIfFull(buffer);
    }

    private void dropWaitingRoutes(StreamSession session) {
        if (session.markedRoutes != null) {
            session.markedRoutes.close();
        }
        if (session.deferredRoutes != null) {
            session.deferredRoutes.clear();
            session.deferredRoutes = null;
            deferringSessions.remove(session);
        }
    }

    private ByteBuf beginRequest(StreamSession session, int type, long tag, long routeId, int updateLength) {
        if (type != Frames.ANNOUNCE) {
            return beginFrame(session, type, pending.addRequest(session.id, tag, tick), routeId, updateLength);
        }
        session.recordReplacement(routeId, true);
        return beginFrame(
                session, type, pending.addAnnouncement(session.id, tag, routeId, tick), routeId, updateLength);
    }

    private ByteBuf beginFrame(StreamSession session, int type, int requestId, long routeId, int updateLength) {
        if (type == Frames.ANNOUNCE) {
            session.window.recordAnnouncement();
            session.outdatedRoutes.recordSentAnnouncement(routeId, requestId);
        }
        ByteBuf buffer = getOutput();
        long header = (long) type << 24 | ((type == Frames.ANNOUNCE ? 16 : 8) + updateLength);
        buffer.writeLong(header << 32 | Integer.toUnsignedLong(session.id)).writeInt(requestId);
        return type == Frames.ANNOUNCE ? buffer.writeLong(routeId) : buffer;
    }

    private void writeIfFull(ByteBuf buffer) {
        if (buffer.writerIndex() >= WRITE_THRESHOLD_BYTES) {
            writeOutput();
        }
    }

    private void refuseRequest(StreamSession session, int type, long tag, long routeId, Result refusal) {
        if (type == Frames.ANNOUNCE
                && routeId <= session.maxRouteId
                && disconnected == null
                && session.refusal == null) {
            // The route that this one replaces must not stay watched.
            sendWithdraw(session, routeId);
            session.outdatedRoutes.recordUnsentAnnouncement(routeId);
        }
        ownResults.addResult(session.listener, tag, refusal);
    }

    private @Nullable Result findRefusal(StreamSession session) {
        if (disconnected != null) {
            return disconnected;
        }
        if (session.refusal != null) {
            return session.refusal;
        }
        boolean isWritable = isSecured ? channel.isWritable() : handshakeBacklogBytes <= MAX_UNSENT_BYTES;
        return pending.isFull() || !isWritable ? overloaded : null;
    }

    void sendWithdraw(StreamSession session, long routeId) {
        if (disconnected == null && session.refusal == null) {
            session.recordReplacement(routeId, false);
            ByteBuf buffer = getOutput();
            Frames.writeHeader(buffer, Frames.WITHDRAW, 12);
            buffer.writeInt(session.id).writeLong(routeId);
        }
    }

    void closeSession(StreamSession session) {
        if (disconnected == null && session.refusal == null) {
            ByteBuf buffer = getOutput();
            Frames.writeHeader(buffer, Frames.CLOSE, 4);
            buffer.writeInt(session.id);
            endSession(session, "the session is closed");
        }
    }

    private void endSession(StreamSession session, String cause) {
        session.refusal = Result.refuse(Reason.UNREACHABLE, cause);
        dropWaitingRoutes(session);
        session.opened.completeExceptionally(new IOException(cause));
        ownResults.deliverResults();
        pending.completeSession(session.id, session.refusal);
        sessions.remove(session.id);
    }

    private ByteBuf getOutput() {
        if (output == null) {
            output = channel.alloc().ioBuffer(OUTPUT_CAPACITY);
        }
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            channel.eventLoop().execute(flushTask);
        }
        return output;
    }

    private void runScheduledFlush() {
        isFlushScheduled = false;
        flushOutput();
    }

    private void flushOutput() {
        if (isSecured) {
            writeOutput();
            channel.flush();
        }
    }

    private void writeOutput() {
        ByteBuf buffer = output;
        if (buffer == null) {
            return;
        }
        output = null;
        if (isSecured && !channel.isActive()) {
            // The write would fail at once, and so end the connection during the listener's own call.
            buffer.release();
        } else if (isSecured) {
            channel.write(buffer, channel.voidPromise());
        } else {
            handshakeBacklogBytes += buffer.readableBytes();
            handshakeBacklog.add(buffer);
        }
    }

    void advanceTick() {
        tick++;
        floodDetector.beginPeriod(tick);
        sendWaitingRoutes();
        ownResults.deliverResults();
        pending.completeUntilTick(tick - timeoutTicks, timedOut, true);
        if (tick - lastReadTick > MAX_SILENCE_TICKS) {
            disconnect("nothing was received for " + MAX_SILENCE_TICKS * TICK_MILLIS / 1000 + " s");
        }
    }

    private void disconnect(Throwable failure) {
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        disconnect(root.getMessage() == null ? root.getClass().getSimpleName() : root.getMessage());
    }

    private void disconnect(String cause) {
        if (disconnected != null) {
            return;
        }
        String message = "cannot reach the node at " + address + ": " + cause;
        disconnected = Result.refuse(Reason.UNREACHABLE, message);
        ticker.cancel(false);
        channel.close();
        if (output != null) {
            output.release();
            output = null;
        }
        handshakeBacklog.forEach(ByteBuf::release);
        handshakeBacklog.clear();
        sessions.values().forEach(this::dropWaitingRoutes);
        List<StreamSession> lost = sessions.values().stream()
                .filter(session -> session.refusal == null)
                .toList();
        IOException failure = new IOException(message);
        lost.forEach(session -> session.opened.completeExceptionally(failure));
        ownResults.deliverResults();
        pending.completeUntilTick(tick, disconnected, false);
        sessions.clear();
        lost.forEach(session -> session.listener.onSessionLost(message));
    }

    private final class ReplyDecoder extends FrameDecoder {
        private final Result result = new Result();

        ReplyDecoder() {
            super(Frames.MAX_BODY_LENGTH);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            lastReadTick = tick;
            super.channelRead(context, message);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            sendWaitingRoutes();
            context.fireChannelReadComplete();
        }

        @Override
        protected void handleFrame(int type, byte[] bytes, int start, int end) {
            ownResults.deliverResults();
            if (disconnected != null) {
                return;
            }
            if (type != Frames.RESULT && type != Frames.ROUTE_RESULT && type != Frames.VERDICT_CHANGE) {
                handleControlFrame(type, Unpooled.wrappedBuffer(bytes).setIndex(start, end));
                return;
            }
            int resultStart = start + (type == Frames.RESULT ? 8 : type == Frames.ROUTE_RESULT ? 16 : 12);
            ResultCodec.readResult(bytes, resultStart, end, result);
            StreamSession session = sessions.get((int) INT.get(bytes, start));
            if (session == null) {
                return;
            }
            if (type == Frames.RESULT) {
                pending.completeRequest((int) INT.get(bytes, start + 4), result);
                return;
            }
            long routeId = (long) LONG.get(bytes, resultStart - Long.BYTES);
            if (type == Frames.ROUTE_RESULT) {
                handleRouteResult(session, (int) INT.get(bytes, start + 4), routeId);
            } else if (session.outdatedRoutes.acceptsChange(routeId)) {
                session.listener.onVerdictChange(routeId, session.applyStaleMark(routeId, result));
            }
        }

        private void handleRouteResult(StreamSession session, int requestId, long routeId) {
            session.window.recordResult(result.reason == Reason.OVERLOADED && result.detail == null, tick);
            boolean isSuperseded = !session.outdatedRoutes.acceptResult(routeId, requestId)
                    || (result.verdict == Verdict.REFUSED && result.reason == Reason.NONE);
            Result reported = isSuperseded ? SUPERSEDED : session.applyStaleMark(routeId, result);
            // The result of an announce that has timed out or was deferred here still describes a watched route.
            if (!pending.completeRequest(requestId, reported) && !isSuperseded) {
                session.listener.onVerdictChange(routeId, reported);
            }
        }

        private void handleControlFrame(int type, ByteBuf body) {
            switch (type) {
                case Frames.OPENED, Frames.DENIED -> handleOpenReply(type, body);
                case Frames.WELCOME -> Frames.readGreeting(body.array(), body.readerIndex(), body.readableBytes());
                case Frames.STALE_MARK -> handleStaleMark(body);
                case Frames.ERROR -> disconnect(body.toString(UTF_8));
                case Frames.HEARTBEAT -> handleHeartbeat(body.readByte());
                default -> throw new CorruptedFrameException("frame type " + type + " is undefined");
            }
        }

        private void handleHeartbeat(int flags) {
            isServing = (flags & Frames.SERVING_FLAG) != 0;
            load = HostLoad.decodeFlags(flags);
            if (load == HostLoad.REFUSING) {
                floodDetector.recordShortage();
            }
        }

        private void handleStaleMark(ByteBuf body) {
            StreamSession session = sessions.get(body.readInt());
            if (session != null) {
                session.countStaleMark(body.readBoolean());
                if (session.markedRoutes != null && session.markedRoutes.hasRouteToRepeat()) {
                    session.firstUnmarkedRequestId = pending.getNextId();
                    repeatingSessions.add(session);
                }
            }
        }

        private void handleOpenReply(int type, ByteBuf body) {
            StreamSession session = sessions.get(body.readInt());
            if (session != null && type == Frames.OPENED) {
                session.isAccepted = true;
                session.isWarm = (body.readByte() & Frames.WARM_FLAG) != 0;
                session.opened.complete(null);
            } else if (session != null) {
                endSession(session, address + ": " + body.toString(UTF_8));
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake) {
                isSecured = handshake.isSuccess();
                if (isSecured) {
                    while (!handshakeBacklog.isEmpty()) {
                        channel.write(handshakeBacklog.remove(), channel.voidPromise());
                    }
                    flushOutput();
                } else {
                    disconnect(handshake.cause());
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            disconnect("the connection was closed");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            disconnect(cause);
        }
    }
}
