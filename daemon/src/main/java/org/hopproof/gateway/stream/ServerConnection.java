package org.hopproof.gateway.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.path.Asn;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.node.verifier.Verifier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The reading side of one router connection: checks the framing, authenticates sessions and copies each frame into the
 * batch of its verifier's event loop. Runs on the channel's event loop, except where a method says otherwise.
 */
final class ServerConnection extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
    private static final int MAX_CREDENTIAL_LENGTH = 1024;
    private static final int BATCH_BYTES = 32 * 1024;
    private static final int UNWRITABLE_BYTES = 4 << 20;
    private static final Result NOT_OPEN = Result.refuse(Reason.UNREACHABLE, "the session is not open");

    /** The frames read for one verifier loop and not yet handed over. */
    private static final class Lane {
        final SessionGroup group;
        final BatchQueue queue;

        @Nullable
        ByteBuf batch;

        Lane(SessionGroup group, BatchQueue queue) {
            this.group = group;
            this.queue = queue;
        }
    }

    private record Login(int asn, String credential) {}

    private final StreamServer server;
    private final Channel channel;
    private final StreamServer.Authenticator authenticator;
    private final StreamLimits limits;
    private final Map<EventLoop, Lane> lanesByLoop = new HashMap<>();
    private final Int2ObjectOpenHashMap<Lane> lanesBySession = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Login> loginsBySession = new Int2ObjectOpenHashMap<>();
    private final List<Lane> lanes = new ArrayList<>();
    private final AtomicInteger queuedBytes = new AtomicInteger();
    private final Future<?> ticker;
    private long credentialVersion;
    private boolean isGreeted;
    private boolean isAuthenticated;
    private boolean isFailed;
    private int deniedCount;
    private int ageSeconds;
    private int unwritableSeconds;

    ServerConnection(
            StreamServer server, Channel channel, StreamServer.Authenticator authenticator, StreamLimits limits) {
        this.server = server;
        this.channel = channel;
        this.authenticator = authenticator;
        this.limits = limits;
        credentialVersion = authenticator.getCredentialVersion();
        int highWaterMark = Math.min(UNWRITABLE_BYTES, limits.maxUnsentBytes());
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(highWaterMark / 2, highWaterMark));
        ticker = channel.eventLoop().scheduleWithFixedDelay(this::advanceSecond, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        int start = input.readerIndex();
        int limit = input.writerIndex();
        while (!isFailed && limit - start >= Frames.HEADER_LENGTH) {
            int header = input.getInt(start);
            int bodyLength = Frames.getBodyLength(header);
            int maxLength = Frames.MAX_REQUEST_BODY_LENGTH;
            if (bodyLength > maxLength) {
                throw new CorruptedFrameException("frame length " + bodyLength + " exceeds " + maxLength);
            }
            if (limit - start < Frames.HEADER_LENGTH + bodyLength) {
                break;
            }
            handleFrame(Frames.getType(header), input, start, bodyLength);
            start += Frames.HEADER_LENGTH + bodyLength;
        }
        input.readerIndex(isFailed ? limit : start);
    }

    private void handleFrame(int type, ByteBuf input, int start, int bodyLength) {
        int body = start + Frames.HEADER_LENGTH;
        if (!isGreeted) {
            Frames.checkGreeting(input, body, type == Frames.HELLO ? bodyLength : 0);
            isGreeted = true;
            ByteBuf reply = channel.alloc().ioBuffer();
            Frames.writeGreeting(reply, Frames.WELCOME);
            sendFrames(reply);
            return;
        }
        if (bodyLength < getMinBodyLength(type)) {
            throw new CorruptedFrameException("frame length " + bodyLength + " is too short for type " + type);
        }
        int sessionId = input.getInt(body);
        if (type == Frames.OPEN) {
            openSession(sessionId, input, body, bodyLength);
            return;
        }
        Lane lane = type == Frames.CLOSE ? removeSession(sessionId) : lanesBySession.get(sessionId);
        if (lane != null) {
            ByteBuf batch = getBatch(lane).writeBytes(input, start, Frames.HEADER_LENGTH + bodyLength);
            if (batch.writerIndex() >= BATCH_BYTES) {
                submitBatch(lane);
            }
        } else if (type == Frames.VERIFY || type == Frames.ANNOUNCE) {
            refuseRequest(type, input, body);
        }
    }

    private static int getMinBodyLength(int type) {
        return switch (type) {
            case Frames.CLOSE -> 4;
            case Frames.OPEN, Frames.VERIFY -> 8;
            case Frames.WITHDRAW -> 12;
            case Frames.ANNOUNCE -> 16;
            default -> throw new CorruptedFrameException("frame type " + type + " is not a request");
        };
    }

    private void openSession(int sessionId, ByteBuf input, int body, int bodyLength) {
        if (lanesBySession.containsKey(sessionId)) {
            throw new CorruptedFrameException("session " + Integer.toUnsignedString(sessionId) + " is already open");
        }
        if (lanesBySession.size() >= limits.maxSessionCount()) {
            denySession(sessionId, "the connection already has " + limits.maxSessionCount() + " sessions");
            return;
        }
        int asn = input.getInt(body + 4);
        String credential = input.toString(body + 8, Math.min(bodyLength - 8, MAX_CREDENTIAL_LENGTH), UTF_8);
        Verifier verifier = bodyLength - 8 > MAX_CREDENTIAL_LENGTH ? null : authenticator.findVerifier(asn, credential);
        if (verifier == null) {
            denySession(sessionId, "the credential is not valid for " + Asn.format(asn) + " on this host");
            return;
        }
        if (!isAuthenticated) {
            isAuthenticated = true;
            server.removeUnauthenticated(channel);
        }
        Lane lane = lanesByLoop.computeIfAbsent(verifier.getEventLoop(), this::createLane);
        lanesBySession.put(sessionId, lane);
        loginsBySession.put(sessionId, new Login(asn, credential));
        lane.group.addOpeningVerifier(verifier);
        ByteBuf batch = getBatch(lane);
        Frames.writeHeader(batch, Frames.OPEN, 4);
        batch.writeInt(sessionId);
    }

    private @Nullable Lane removeSession(int sessionId) {
        loginsBySession.remove(sessionId);
        return lanesBySession.remove(sessionId);
    }

    /** Hashes the credentials only after a change, because a connection may have 100,000 sessions. */
    private void closeIfCredentialReplaced() {
        long version = authenticator.getCredentialVersion();
        if (version == credentialVersion) {
            return;
        }
        credentialVersion = version;
        for (Login login : loginsBySession.values()) {
            if (authenticator.findVerifier(login.asn(), login.credential()) == null) {
                closeWithError("the credential of " + Asn.format(login.asn()) + " has been replaced");
                return;
            }
        }
    }

    private Lane createLane(EventLoop loop) {
        Lane lane = new Lane(new SessionGroup(this, channel.alloc(), loop), server.getQueue(loop));
        lanes.add(lane);
        return lane;
    }

    private void denySession(int sessionId, String cause) {
        ByteBuf reply = channel.alloc().ioBuffer();
        Frames.writeSessionText(reply, Frames.DENIED, sessionId, cause);
        sendFrames(reply);
        if (++deniedCount >= limits.maxDeniedCount()) {
            throw new CorruptedFrameException(deniedCount + " sessions were denied; the last because " + cause);
        }
    }

    private void refuseRequest(int type, ByteBuf input, int body) {
        ByteBuf reply = channel.alloc().ioBuffer(64);
        int start = Frames.beginFrame(reply);
        // The reply repeats the request's session id, request id and route id.
        reply.writeBytes(input, body, getMinBodyLength(type));
        ResultCodec.writeResult(reply, NOT_OPEN);
        Frames.endFrame(reply, start, type == Frames.VERIFY ? Frames.RESULT : Frames.ROUTE_RESULT);
        sendFrames(reply);
    }

    private ByteBuf getBatch(Lane lane) {
        if (lane.batch == null) {
            lane.batch = channel.alloc().ioBuffer(2048);
        }
        return lane.batch;
    }

    private void submitBatch(Lane lane) {
        ByteBuf batch = lane.batch;
        if (batch != null) {
            lane.batch = null;
            queuedBytes.addAndGet(batch.capacity());
            lane.queue.addBatch(lane.group, batch);
            updateAutoRead();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        for (int index = 0; index < lanes.size(); index++) {
            submitBatch(lanes.get(index));
        }
        // The inherited method would ask for another read while reading is paused.
        discardSomeReadBytes();
        context.fireChannelReadComplete();
    }

    /** Releases a decoded batch and resumes reading if that was paused for it. Called on a verifier's event loop. */
    void releaseBatch(ByteBuf batch) {
        int capacity = batch.capacity();
        batch.release();
        int remaining = queuedBytes.addAndGet(-capacity);
        if (remaining <= limits.maxQueuedRequestBytes() && remaining + capacity > limits.maxQueuedRequestBytes()) {
            channel.eventLoop().execute(this::updateAutoRead);
        }
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(channel.isWritable() && queuedBytes.get() <= limits.maxQueuedRequestBytes());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        unwritableSeconds = 0;
        updateAutoRead();
    }

    /** Takes ownership of {@code frames} and sends them. May be called on any thread. */
    void sendFrames(ByteBuf frames) {
        if (!channel.isActive()) {
            frames.release();
        } else if (channel.bytesBeforeWritable() > limits.maxUnsentBytes()) {
            frames.release();
            // Results are lost from here on, so the connection must not go on.
            channel.pipeline().firstContext().close();
        } else {
            channel.writeAndFlush(frames, channel.voidPromise());
        }
    }

    private void advanceSecond() {
        closeIfCredentialReplaced();
        if (!isAuthenticated && ++ageSeconds >= limits.authenticationSeconds()) {
            closeWithError("no session was opened within " + limits.authenticationSeconds() + " s");
        } else if (!channel.isWritable()) {
            if (++unwritableSeconds >= limits.stallSeconds()) {
                closeWithError("the client has not read its results for " + limits.stallSeconds() + " s");
            }
        } else if (isGreeted) {
            ByteBuf heartbeat = channel.alloc().ioBuffer(Frames.HEADER_LENGTH);
            Frames.writeHeader(heartbeat, Frames.HEARTBEAT, 0);
            sendFrames(heartbeat);
        }
    }

    private void closeWithError(String cause) {
        if (isFailed) {
            return;
        }
        isFailed = true;
        // An unauthenticated client must not be able to fill the log file.
        LOG.atLevel(isAuthenticated ? Level.WARN : Level.DEBUG)
                .log("closing the stream connection from {}: {}", channel.remoteAddress(), cause);
        ByteBuf reply = channel.alloc().ioBuffer();
        int start = Frames.beginFrame(reply);
        reply.writeCharSequence(cause, UTF_8);
        Frames.endFrame(reply, start, Frames.ERROR);
        sendFrames(reply);
        channel.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof CorruptedFrameException) {
            closeWithError(String.valueOf(cause.getMessage()));
        } else {
            LOG.debug("the stream connection from {} failed", channel.remoteAddress(), cause);
            isFailed = true;
            channel.close();
        }
    }

    /** Closes the connection after a failure in a verifier. May be called on any thread. */
    void abortConnection(RuntimeException cause) {
        LOG.error("closing the stream connection from {} after an internal error", channel.remoteAddress(), cause);
        channel.close();
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        ticker.cancel(false);
        for (Lane lane : lanes) {
            // An ERROR frame in a batch tells the group that the connection has ended.
            Frames.writeHeader(getBatch(lane), Frames.ERROR, 0);
            submitBatch(lane);
        }
    }
}
