package org.hopproof.gateway.router;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Objects;
import org.hopproof.gateway.bgp.message.ByteReader;
import org.hopproof.gateway.bgp.message.MalformedMessageException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A router's BGP or BMP connection. It splits the stream into messages and stops reading while too many routes await
 * their first verdict, so that TCP slows a fast router and the verifier never has to refuse its routes.
 *
 * <p>Runs on the verifier's event loop only.
 */
public abstract class RouterConnection extends ChannelInboundHandlerAdapter {
    /** Reading stops at this many routes without a first verdict. The routes of one message can exceed it. */
    public static final int MAX_PENDING_ROUTES = 65_536;

    /** A route whose path differs from its predecessor's may need questions, and counts as this many routes. */
    public static final byte NEW_PATH_WEIGHT = 32;

    private static final Logger LOG = LoggerFactory.getLogger(RouterConnection.class);

    /** One read per turn of the event loop bounds the delay that a table transfer adds to other verdicts. */
    private static final int READ_SIZE = 1 << 16;

    private final String name;
    private final int headerLength;
    private final int maxRouteCount;
    private final ByteBuf input = Unpooled.buffer();
    private final ByteReader message = new ByteReader();
    private final WarningLog warnings = new WarningLog();
    private byte[] messageBytes = new byte[4096];
    private @Nullable Channel channel;
    private boolean isPaused;
    private boolean isClosed;

    /** Maintained by this connection's {@link WatchedRoutes}. */
    int pendingWeight;

    int routeCount;

    protected RouterConnection(String protocol, InetAddress router, int headerLength, ListenerSettings settings) {
        name = protocol + " session with " + NetUtil.toAddressString(router);
        this.headerLength = headerLength;
        maxRouteCount = ListenerSettings.getMaxRouteCount(settings);
    }

    /** Returns the length of the message, header included, whose header starts at the reader index. */
    protected abstract int getMessageLength(ByteBuf header);

    /** Handles one whole message. A {@link MalformedMessageException} goes to {@link #onMalformedStream}. */
    protected abstract void onMessage(ByteReader message);

    /** Follows each burst of messages. */
    protected void onMessagesHandled() {}

    /** Called once, when the session ends for any reason. */
    protected abstract void onSessionEnd();

    /** Must end the session. */
    protected void onMalformedStream(String cause) {
        endSession(cause, Unpooled.EMPTY_BUFFER);
    }

    /** Must end the session. */
    protected void onRouteLimit(String cause) {
        endSession(cause, Unpooled.EMPTY_BUFFER);
    }

    public final Channel getChannel() {
        return Objects.requireNonNull(channel, "the connection is not in a pipeline");
    }

    public final void logWarning(String warning) {
        warnings.logWarning(name, warning);
    }

    protected final void logEvent(String event) {
        LOG.info("{}: {}", name, event);
    }

    /** Sends {@code lastMessage} if the socket accepts it at once, and closes the connection. */
    protected final void endSession(String cause, ByteBuf lastMessage) {
        if (isClosed) {
            lastMessage.release();
            return;
        }
        isClosed = true;
        logEvent("closed: " + cause);
        getChannel().writeAndFlush(lastMessage);
        getChannel().close();
        onSessionEnd();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_SIZE).maxMessagesPerRead(1));
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object received) {
        ByteBuf bytes = (ByteBuf) received;
        if (!isClosed) {
            input.writeBytes(bytes);
        }
        bytes.release();
        handleMessages();
    }

    private void handleMessages() {
        try {
            while (!isClosed && pendingWeight < MAX_PENDING_ROUTES && readMessage()) {
                onMessage(message);
                if (routeCount > maxRouteCount) {
                    onRouteLimit("the router sent more than max_routes = " + maxRouteCount + " routes");
                }
            }
        } catch (MalformedMessageException e) {
            onMalformedStream("malformed message: " + e.getMessage());
        }
        if (!isClosed) {
            input.discardSomeReadBytes();
            isPaused = pendingWeight >= MAX_PENDING_ROUTES;
            getChannel().config().setAutoRead(!isPaused);
            onMessagesHandled();
        }
    }

    private boolean readMessage() {
        if (input.readableBytes() < headerLength) {
            return false;
        }
        int length = getMessageLength(input);
        if (input.readableBytes() < length) {
            return false;
        }
        if (length > messageBytes.length) {
            messageBytes = new byte[length];
        }
        input.readBytes(messageBytes, 0, length);
        message.wrap("message", messageBytes, length);
        return true;
    }

    /** Resumes in a separate task, because a verdict listener must not call back into its session. */
    final void resumeIfDrained() {
        if (isPaused && pendingWeight <= MAX_PENDING_ROUTES / 2) {
            isPaused = false;
            getChannel().eventLoop().execute(this::handleMessages);
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        endSession("the connection ended", Unpooled.EMPTY_BUFFER);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (!(failure instanceof IOException)) {
            LOG.error("{}: unexpected failure", name, failure);
        }
        endSession(String.valueOf(failure.getMessage()), Unpooled.EMPTY_BUFFER);
    }
}
