package org.hopproof.daemon.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.CorruptedFrameException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Asn;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.FrameDecoder;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.HostLoad;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.net.Address;
import org.hopproof.net.SocketTuning;
import org.hopproof.net.TaskGuard;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The reading side of one router connection: checks the framing, authenticates sessions and copies each frame into the
 * batch of its partition's event loop. Runs on the channel's event loop.
 */
final class ServerConnection extends FrameDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
    private static final int MAX_CREDENTIAL_LENGTH = 1024;

    /** Of 64 KiB each, which empties a full socket buffer of 6 MiB. */
    private static final int MAX_READS_PER_POLL = 128;

    private static final int TICKS_PER_HEARTBEAT = 2;
    private static final int TICK_MILLIS = Frames.HEARTBEAT_INTERVAL_MILLIS / TICKS_PER_HEARTBEAT;
    private static final int TICKS_PER_SECOND = 1000 / TICK_MILLIS;
    private static final Result NOT_OPEN = Result.refuse(Reason.UNREACHABLE, "the session is not open");
    private static final RoutePartitioner SINGLE_PARTITION = new RoutePartitioner(1);

    /** An accepted OPEN. Its partitions are assigned on its first request, when the client's other sessions are open. */
    private static final class Login {
        final int asn;
        final String credential;
        final Verifier verifier;
        RoutePartitioner partitioner = SINGLE_PARTITION;
        PartitionFeed[] feeds = {};

        /** Its first request was VERIFY, so it stands for a client with routes only once it has announced one. */
        boolean isLookup;

        Login(int asn, String credential, Verifier verifier) {
            this.asn = asn;
            this.credential = credential;
            this.verifier = verifier;
        }
    }

    private final StreamServer server;
    private final Channel channel;
    private final StreamServer.Authenticator authenticator;
    private final StreamLimits limits;
    private final FlowControl flow;
    private final FrameBuffer replies;
    private final Map<EventLoop, PartitionFeed> feedsByLoop = new HashMap<>();
    private final List<PartitionFeed> feeds = new ArrayList<>();
    private final Int2ObjectOpenHashMap<Login> loginsBySession = new Int2ObjectOpenHashMap<>();
    private final Future<?> ticker;
    private long credentialVersion;

    /** Consecutive frames for one feed are copied together. */
    private @Nullable PartitionFeed runFeed;

    private int runStart;
    private int runEnd;

    /** The negotiated protocol version; 0 before HELLO. */
    private int version;

    private String clientName = "";
    private boolean isAuthenticated;
    private boolean isReportedAsServing;
    private HostLoad reportedLoad = HostLoad.NORMAL;
    private boolean isFailed;
    private int deniedCount;
    private long tickCount;

    ServerConnection(
            StreamServer server, Channel channel, StreamServer.Authenticator authenticator, StreamLimits limits) {
        super(Frames.MAX_REQUEST_BODY_LENGTH);
        this.server = server;
        this.channel = channel;
        this.authenticator = authenticator;
        this.limits = limits;
        flow = new FlowControl(channel, server.bufferBudget, server.refusedRouteBudget);
        replies = new FrameBuffer(channel.alloc(), flow::sendFrames);
        credentialVersion = authenticator.getCredentialVersion();
        ticker = channel.eventLoop()
                .scheduleWithFixedDelay(
                        TaskGuard.guardTask(this::advanceTick), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        isFailed |= flow.isClosed();
        super.channelRead(context, message);
        flow.updateReading();
    }

    @Override
    protected void handleFrame(int type, byte[] bytes, int body, int end) {
        if (isFailed) {
            return;
        }
        if (version == 0) {
            acceptGreeting(Frames.readGreeting(bytes, body, type == Frames.HELLO ? end - body : 0));
            return;
        }
        if (end - body < getMinBodyLength(type)) {
            throw new CorruptedFrameException("frame length " + (end - body) + " is too short for type " + type);
        }
        int sessionId = (int) INT.get(bytes, body);
        Login login = loginsBySession.get(sessionId);
        if (type == Frames.OPEN || type == Frames.CLOSE || login == null || login.feeds.length == 0) {
            endFrames(bytes);
        }
        if (type == Frames.OPEN) {
            openSession(sessionId, bytes, body, end - body);
        } else if (login == null) {
            refuseRequest(type, bytes, body);
        } else if (type == Frames.CLOSE) {
            releaseLogin(loginsBySession.remove(sessionId));
            for (PartitionFeed feed : login.feeds) {
                feed.addFrames(bytes, body - Frames.HEADER_LENGTH, end);
            }
        } else {
            if (login.feeds.length == 0) {
                if (type == Frames.VERIFY) {
                    login.isLookup = true;
                    login.verifier.setClientConnected(getClientName(), false);
                }
                assignPartitions(sessionId, login);
            }
            // A single verification has no route id, and may go to any partition.
            long key = type == Frames.VERIFY
                    ? Integer.toUnsignedLong((int) INT.get(bytes, body + 4))
                    : (long) LONG.get(bytes, body + (type == Frames.ANNOUNCE ? 8 : 4));
            PartitionFeed feed = login.feeds[login.partitioner.getPartition(key)];
            if (!feed.equals(runFeed)) {
                endFrames(bytes);
                runFeed = feed;
                runStart = body - Frames.HEADER_LENGTH;
            }
            runEnd = end;
        }
    }

    @Override
    protected void endFrames(byte[] bytes) {
        PartitionFeed feed = runFeed;
        if (feed != null) {
            runFeed = null;
            feed.addFrames(bytes, runStart, runEnd);
        }
    }

    private void acceptGreeting(int clientVersion) {
        version = Math.min(Frames.VERSION, clientVersion);
        Frames.writeGreeting(replies.getBuffer(), Frames.WELCOME, version);
        if (version > 1) {
            writeHeartbeat();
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

    private void openSession(int sessionId, byte[] bytes, int body, int bodyLength) {
        if (loginsBySession.containsKey(sessionId)) {
            throw new CorruptedFrameException("session " + Integer.toUnsignedString(sessionId) + " is already open");
        }
        int asn = (int) INT.get(bytes, body + 4);
        if (authenticator.isAwaitingCredentials(asn)) {
            // A client takes a denial as final, and reconnects after an error.
            throw new CorruptedFrameException("the node of " + Asn.format(asn) + " is starting; connect again");
        }
        String credential = new String(bytes, body + 8, Math.min(bodyLength - 8, MAX_CREDENTIAL_LENGTH), UTF_8);
        Verifier verifier = bodyLength - 8 > MAX_CREDENTIAL_LENGTH ? null : authenticator.findVerifier(asn, credential);
        if (verifier == null) {
            denySession(sessionId, "the credential is not valid for " + Asn.format(asn) + " on this host");
            return;
        }
        if (!isAuthenticated) {
            if (!server.connectionShares.tryAcquire(credential, flow, limits.maxConnectionCount())) {
                denySession(sessionId, "the host already has " + limits.maxConnectionCount() + " connections");
                return;
            }
            channel.closeFuture().addListener(ignored -> server.connectionShares.release(credential, flow, 1));
            isAuthenticated = true;
            server.removeUnauthenticated(channel);
            enlargeReads();
        }
        if (!server.sessionRegistry.addSession(verifier, credential, flow)) {
            denySession(sessionId, "the host already has " + limits.maxSessionCount() + " sessions");
            return;
        }
        loginsBySession.put(sessionId, new Login(asn, credential, verifier));
        verifier.setClientConnected(getClientName(), true);
        Frames.writeOpened(replies.getBuffer(), version, sessionId, !verifier.isCold());
    }

    /** The time that an update waits in a socket escapes its deadline, so each poll must take all that the client has sent. */
    private void enlargeReads() {
        SocketTuning.enlargeReceiveWindow(channel);
        channel.config().<AdaptiveRecvByteBufAllocator>getRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_POLL);
    }

    private void assignPartitions(int sessionId, Login login) {
        List<EventLoop> loops = server.sessionRegistry.assignEventLoops(login.verifier);
        login.partitioner = loops.size() == 1 ? SINGLE_PARTITION : new RoutePartitioner(loops.size());
        login.feeds = loops.stream()
                .map(loop -> feedsByLoop.computeIfAbsent(loop, this::createFeed))
                .toArray(PartitionFeed[]::new);
        VerifierClient client = login.verifier.createClient(getClientName());
        for (int index = 0; index < loops.size(); index++) {
            int partition = index;
            PartitionFeed feed = login.feeds[partition];
            feed.openSession(
                    sessionId, () -> new ServerSession(sessionId, feed.group, client, login.partitioner, partition));
        }
    }

    private PartitionFeed createFeed(EventLoop loop) {
        SessionGroup group = new SessionGroup(server.getRequestLoop(loop), flow, channel.alloc(), version);
        PartitionFeed feed = new PartitionFeed(group, flow, channel.alloc());
        feeds.add(feed);
        return feed;
    }

    /** Keeps the name, since a closed channel may have no address. */
    private String getClientName() {
        if (clientName.isEmpty()) {
            clientName = "stream " + Address.of((InetSocketAddress) channel.remoteAddress());
        }
        return clientName;
    }

    private void releaseLogin(Login login) {
        if (!login.isLookup) {
            login.verifier.setClientConnected(getClientName(), false);
        }
        server.sessionRegistry.removeSession(
                login.verifier, login.credential, flow, login.partitioner.partitionCount());
    }

    /** Hashes the credentials only after a change, because a connection may have 100,000 sessions. */
    private void closeIfCredentialReplaced() {
        long currentVersion = authenticator.getCredentialVersion();
        if (currentVersion == credentialVersion) {
            return;
        }
        credentialVersion = currentVersion;
        for (Login login : loginsBySession.values()) {
            if (authenticator.findVerifier(login.asn, login.credential) == null) {
                closeWithError("the credential of " + Asn.format(login.asn) + " has been replaced");
                return;
            }
        }
    }

    private void denySession(int sessionId, String cause) {
        Frames.writeSessionText(replies.getBuffer(), Frames.DENIED, sessionId, cause);
        if (++deniedCount >= limits.maxDeniedCount()) {
            throw new CorruptedFrameException(deniedCount + " sessions were denied; the last because " + cause);
        }
    }

    private void refuseRequest(int type, byte[] bytes, int body) {
        if (type == Frames.VERIFY || type == Frames.ANNOUNCE) {
            ResultCodec.writeFrame(
                    replies.getBuffer(),
                    version,
                    type == Frames.VERIFY ? Frames.RESULT : Frames.ROUTE_RESULT,
                    (int) INT.get(bytes, body),
                    (int) INT.get(bytes, body + 4),
                    type == Frames.VERIFY ? 0 : (long) LONG.get(bytes, body + 8),
                    NOT_OPEN);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        replies.flush();
        for (int index = 0; index < feeds.size(); index++) {
            feeds.get(index).flush();
        }
        flow.setInputBytes(getPartialCapacity());
        flow.updateReading();
        context.fireChannelReadComplete();
    }

    private void advanceTick() {
        try {
            checkConnection();
        } catch (RuntimeException | Error e) {
            flow.abortConnection("an internal error", e);
        }
    }

    private void checkConnection() {
        closeIfCredentialReplaced();
        flow.updateReading();
        tickCount++;
        if (!isAuthenticated && tickCount >= (long) limits.authenticationSeconds() * TICKS_PER_SECOND) {
            closeWithError("no session was opened within " + limits.authenticationSeconds() + " s");
        } else if (flow.getStallNanos() > TimeUnit.SECONDS.toNanos(limits.stallSeconds())) {
            flow.abortConnection("the client has not read its results for " + limits.stallSeconds() + " s", null);
        } else if (!isFailed && isHeartbeatDue()) {
            writeHeartbeat();
            replies.flush();
        }
    }

    private boolean isHeartbeatDue() {
        return version > 1
                ? tickCount % TICKS_PER_HEARTBEAT == 0 || isServing() != isReportedAsServing || hasLoadChanged()
                : version == 1 && tickCount % TICKS_PER_SECOND == 0;
    }

    /** A heartbeat has one flag for all sessions of the connection. */
    private boolean isServing() {
        return authenticator.isServing()
                && loginsBySession.values().stream().allMatch(login -> authenticator.isServing(login.asn));
    }

    private void writeHeartbeat() {
        isReportedAsServing = isServing();
        reportedLoad = isAuthenticated ? server.getLoad() : HostLoad.NORMAL;
        Frames.writeHeartbeat(replies.getBuffer(), version, isReportedAsServing, reportedLoad);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HostLoad && !isFailed && hasLoadChanged()) {
            writeHeartbeat();
            replies.flush();
        }
        context.fireUserEventTriggered(event);
    }

    private boolean hasLoadChanged() {
        return isAuthenticated && version > 1 && server.getLoad() != reportedLoad;
    }

    private void closeWithError(String cause) {
        if (isFailed) {
            return;
        }
        isFailed = true;
        // An unauthenticated client must not be able to fill the log file.
        LOG.atLevel(isAuthenticated ? Level.WARN : Level.DEBUG)
                .log("closing the stream connection from {}: {}", channel.remoteAddress(), cause);
        ByteBuf reply = replies.getBuffer();
        int start = Frames.beginFrame(reply);
        reply.writeCharSequence(cause, UTF_8);
        Frames.endFrame(reply, start, Frames.ERROR);
        replies.flush();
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

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        ticker.cancel(false);
        flow.close();
        replies.flush();
        loginsBySession.values().forEach(this::releaseLogin);
        loginsBySession.clear();
        feeds.forEach(PartitionFeed::close);
    }
}
