package org.hopproof.relay.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.TaskGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TLS connection to a relay, from a host or from another relay. It carries {@link Frames}, measures its round trip and
 * closes itself when the other end falls silent. Only {@link #sendFrame} and the getters are thread-safe; all else runs
 * on the connection's event loop.
 */
public abstract class Link extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);
    private static final int CONTROL_FLOW = -1;

    protected final Channel channel;
    private final boolean isInitiator;
    private final Outbox outbox;
    private final RoundTripEstimator roundTrip = new RoundTripEstimator();
    private boolean isReady;
    private volatile boolean isPeerDraining;
    private int silenceMillis;
    private int pingCount;
    private int pongCount;
    private int receivedFrameCount;

    protected Link(Channel channel, boolean isInitiator, QueueBudget budget) {
        this.channel = channel;
        this.isInitiator = isInitiator;
        outbox = new Outbox(channel, budget);
    }

    /** Adds this link to its new channel. */
    public final void attach(SslContext tls) {
        SslHandler tlsHandler = tls.newHandler(channel.alloc());
        // Each write starts a TLS record. The outbox has already joined the small frames.
        tlsHandler.setWrapDataSize(0);
        channel.pipeline().addLast(tlsHandler, new FrameSplitter(), this);
        Future<?> ticks = channel.eventLoop()
                .scheduleWithFixedDelay(
                        TaskGuard.guardTask(this::runTick),
                        Timing.REPLY_TIMEOUT_MILLIS,
                        Timing.REPLY_TIMEOUT_MILLIS,
                        TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> {
            ticks.cancel(false);
            outbox.close();
            isReady = false;
            // A separate task, because a close can happen inside a write that the subclass made.
            if (!channel.eventLoop().isShuttingDown()) {
                channel.eventLoop().execute(this::handleClose);
            }
        });
    }

    /** Returns this end's {@link Frames#HELLO}, less the version. */
    protected ByteBuf createHello() {
        return Frames.createHeader(Frames.HELLO);
    }

    /** Accepts the other end, which has proven {@code peerKey}, or throws. No message arrives before this call. */
    protected abstract void handleHello(Fingerprint peerKey, ByteBuf hello) throws IOException;

    /** Handles a frame of a message type. {@code frame} starts at index 0, may be modified, and is reused afterwards. */
    protected abstract void handleMessage(ByteBuf frame) throws IOException;

    /**
     * Handles a frame of a type from {@link Frames#LOOKUPS} on, under the contract of {@link #handleMessage}.
     */
    protected void handleBundleFrame(ByteBuf frame) throws IOException {
        throw new IOException("unexpected frame type " + frame.getByte(Frames.TYPE));
    }

    /** Returns the feature bits of this end's hello. */

    /** Follows the last frame of one read from the socket. */
    protected void handleReadComplete() {}

    /** Returns whether this end sends pings. */
    protected boolean needsRoundTrip() {
        return isInitiator;
    }

    /** Follows each pong. */
    protected void handleRoundTrip(int millis) {}

    protected void handleDatagramKeys(ByteBuf frame) throws IOException {
        throw new IOException("a relay sent datagram keys to a host");
    }

    protected void handleReport(RelayReport report) {}

    /** Follows the end of the connection or of the attempt to open it. */
    protected abstract void handleClose();

    /** Returns whether the directory still allows this link. Called once a second after the hello. */
    protected abstract boolean isAuthorized();

    public final boolean isReady() {
        return isReady;
    }

    /** Returns whether the other end has sent a {@link Frames#DRAIN}. */
    public final boolean isPeerDraining() {
        return isPeerDraining;
    }

    /** Sends a {@link Frames#DRAIN}, or closes a link that has carried no message yet. */
    public final void startDrain() {
        if (isReady) {
            sendControl(Frames.createHeader(Frames.DRAIN));
        } else {
            close();
        }
    }

    /** Returns whether a pong has arrived. */
    public final boolean hasRoundTrip() {
        return roundTrip.isCurrent();
    }

    public final int getRoundTripMillis() {
        return roundTrip.getMillis();
    }

    /** Returns a counter that changes whenever the other end sends anything. */
    public final int getReceivedFrameCount() {
        return receivedFrameCount;
    }

    /** Queues a copy of {@code frame}. Under congestion the flows share the link equally, and a long one loses frames. */
    public void sendFrame(EventExecutor currentLoop, int flowId, ByteBuf frame) {
        outbox.sendFrame(currentLoop, flowId, frame);
    }

    /** As {@link #sendFrame}, but always on the connection itself. */
    public final void sendReliably(EventExecutor currentLoop, int flowId, ByteBuf frame) {
        outbox.sendFrame(currentLoop, flowId, frame);
    }

    /** Answers {@code requests} now, and later as fast as the other end reads. */
    protected final void sendReplies(RequestQueue requests) {
        outbox.setRequests(requests);
        outbox.flushFrames();
    }

    /** Returns the ping's number, for {@link #hasPong}. */
    public final int sendPing() {
        sendControl(Frames.createHeader(Frames.PING).setInt(Frames.SOURCE_HOST, readMicros()));
        return ++pingCount;
    }

    public final boolean hasPong(int pingNumber) {
        return pongCount - pingNumber >= 0;
    }

    public final void close() {
        channel.close();
    }

    protected final void sendControl(ByteBuf frame) {
        outbox.sendFrame(channel.eventLoop(), CONTROL_FLOW, frame);
    }

    private void sendHello() {
        sendControl(createHello().setByte(Frames.CODE, Frames.VERSION));
    }

    private int readMicros() {
        return (int) (channel.eventLoop().ticker().nanoTime() / 1_000);
    }

    /**
     * Silence is counted in ticks, so that a process that was paused does not blame the other end. A new connection avoids
     * the retransmission backoff that a partition leaves behind.
     */
    private void runTick() {
        int timeoutMillis = !isReady && channel.isActive() ? Timing.TASK_TIMEOUT_MILLIS : Timing.LINK_TIMEOUT_MILLIS;
        silenceMillis += Timing.REPLY_TIMEOUT_MILLIS;
        if (silenceMillis > timeoutMillis || (isReady && !isAuthorized())) {
            channel.close();
        } else if (isReady && needsRoundTrip()) {
            sendPing();
        }
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (isInitiator && event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            sendHello();
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) throws IOException {
        ByteBuf frame = (ByteBuf) message;
        try {
            if (channel.isOpen()) {
                handleFrame(frame);
            }
        } finally {
            frame.release();
        }
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        handleReadComplete();
    }

    private void handleFrame(ByteBuf frame) throws IOException {
        if (frame.readableBytes() < Frames.HEADER_LENGTH) {
            throw new IOException("a frame of " + frame.readableBytes() + " bytes is shorter than its header");
        }
        silenceMillis = 0;
        receivedFrameCount++;
        int type = frame.getByte(Frames.TYPE);
        if (!isReady) {
            acceptHello(type, frame);
        } else if (type == Frames.PING) {
            sendControl(frame.setByte(Frames.TYPE, Frames.PONG));
        } else if (type == Frames.PONG) {
            int millis = Math.max(0, readMicros() - frame.getInt(Frames.SOURCE_HOST)) / 1_000;
            pongCount++;
            roundTrip.addSample(millis);
            handleRoundTrip(millis);
        } else if (type == Frames.DATAGRAM_KEYS) {
            handleDatagramKeys(frame);
        } else if (type == Frames.REPORT) {
            handleReport(RelayReport.readFrom(frame));
        } else if (type == Frames.DRAIN) {
            isPeerDraining = true;
        } else if (Frames.isMessage(type)) {
            handleMessage(frame);
        } else if (type >= Frames.LOOKUPS && type <= Frames.BUNDLES) {
            handleBundleFrame(frame);
        } else {
            throw new IOException("unexpected frame type " + type);
        }
    }

    private void acceptHello(int type, ByteBuf frame) throws IOException {
        int version = frame.getByte(Frames.CODE);
        if (type != Frames.HELLO || version != Frames.VERSION) {
            throw new IOException(
                    "expected a hello of version " + Frames.VERSION + ", found frame type " + type + " with code "
                            + version + "; run the same release on both ends, as docs/operator/upgrading.md describes");
        }
        // The hello must precede any message that another thread sends once the subclass has published the link.
        if (!isInitiator) {
            sendHello();
        }
        handleHello(PinnedTls.getPeerFingerprint(channel), frame);
        isReady = true;
        if (needsRoundTrip()) {
            sendPing();
        }
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            outbox.flushFrames();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("the link with {} failed: {}", channel.remoteAddress(), cause.toString());
        } else {
            LOGGER.warn("closing the link with {}", channel.remoteAddress(), cause);
        }
        context.close();
    }
}
