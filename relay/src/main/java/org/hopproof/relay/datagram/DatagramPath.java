package org.hopproof.relay.datagram;

import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.TaskGuard;
import org.hopproof.relay.link.Timing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UDP socket beside a TLS connection between distant relays. It has the connection's two addresses, so it can send
 * nowhere else. It never retransmits and has no queue: a frame that the {@link CongestionWindow} does not admit is left
 * to the connection. Only {@link #offerFrame} is thread-safe; all else runs on the connection's event loop.
 */
final class DatagramPath extends SimpleChannelInboundHandler<DatagramPacket> {
    /** The key of the initiator's datagrams, and then that of the acceptor's. */
    static final int KEYS_LENGTH = 2 * DatagramCipher.KEY_LENGTH;

    private static final Logger LOGGER = LoggerFactory.getLogger(DatagramPath.class);

    /** The longest wait of a parity or an acknowledgement, and so about the cost of a lost datagram. */
    private static final int PARITY_DELAY_MILLIS = 24;

    private static final int SOCKET_BUFFER_BYTES = 4 << 20;
    private static final int DATAGRAMS_PER_READ = 16;
    private static final int READS_PER_PASS = 64;

    private final Channel connection;
    private final Channel socket;
    private final DatagramCounters counters;
    private final DatagramCipher sendCipher;
    private final DatagramCipher receiveCipher;
    private final BlockEncoder encoder = new BlockEncoder(this::sendDatagram);
    private final BlockDecoder decoder;
    private final Runnable flushTask = this::flushFrames;
    private final Runnable parityTask = this::sendParity;
    private boolean isParityScheduled;
    private boolean isAcknowledgementDue;
    private boolean isIdle = true;
    private volatile boolean isEnabled = true;

    // Guarded by this.
    private final CongestionWindow window = new CongestionWindow();
    private ByteBuf pendingFrames = Unpooled.EMPTY_BUFFER;

    /** {@code connect} is the attempt to connect the UDP socket, on the event loop of {@code connection}. */
    DatagramPath(
            Channel connection,
            ChannelFuture connect,
            byte[] keys,
            boolean isInitiator,
            FrameListener listener,
            DatagramCounters counters) {
        this.connection = connection;
        this.counters = counters;
        socket = connect.channel();
        sendCipher = new DatagramCipher(keys, isInitiator ? 0 : DatagramCipher.KEY_LENGTH);
        receiveCipher = new DatagramCipher(keys, isInitiator ? DatagramCipher.KEY_LENGTH : 0);
        decoder = new BlockDecoder(listener, counters);
        connection.closeFuture().addListener(closed -> socket.close());
        connect.addListener(attempt -> {
            if (attempt.isSuccess()) {
                startProbes();
            } else {
                LOGGER.warn(
                        "no UDP socket for the link with {}: {}",
                        connection.remoteAddress(),
                        attempt.cause().toString());
            }
        });
    }

    private void startProbes() {
        int slotLength = Datagrams.MAX_WIRE_LENGTH + 1;
        socket.config()
                .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(DATAGRAMS_PER_READ * slotLength)
                        .maxMessagesPerRead(READS_PER_PASS))
                .setWriteBufferWaterMark(new WriteBufferWaterMark(SOCKET_BUFFER_BYTES / 2, SOCKET_BUFFER_BYTES));
        socket.config().setOption(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, slotLength);
        socket.config().setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
        socket.pipeline().addLast(this);
        Future<?> ticks = socket.eventLoop()
                .scheduleWithFixedDelay(
                        TaskGuard.guardTask(this::runTick), 0, Timing.REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        socket.closeFuture().addListener(closed -> ticks.cancel(false));
    }

    /** A disabled path still receives and acknowledges, so that a change loses no frame. */
    void setEnabled(boolean newValue) {
        isEnabled = newValue;
    }

    synchronized void recordConnectionRoundTrip(int millis) {
        window.recordConnectionRoundTrip(millis);
    }

    /** Returns false if the caller must send {@code frame} on the connection. Otherwise it keeps a copy. */
    boolean offerFrame(int flowId, ByteBuf frame) {
        if (!isEnabled) {
            return false;
        }
        boolean isFirst;
        synchronized (this) {
            int length = frame.readableBytes();
            if (!window.admitFrame(flowId, length, pendingFrames.readableBytes(), System.nanoTime())) {
                counters.fallbackCount.increment();
                return false;
            }
            isFirst = !pendingFrames.isReadable();
            if (isFirst) {
                // Not pooled, because the event loop may end before it flushes.
                pendingFrames = Unpooled.buffer(Math.max(length, Datagrams.MAX_LENGTH));
            }
            pendingFrames.writeBytes(frame, frame.readerIndex(), length);
        }
        if (isFirst && !socket.eventLoop().isShuttingDown()) {
            socket.eventLoop().execute(flushTask);
        }
        return true;
    }

    /** Without frames it sends a probe. It holds the lock until the frames have their numbers and count in the window. */
    private void flushFrames() {
        synchronized (this) {
            encoder.encodeFrames(pendingFrames);
            pendingFrames = Unpooled.EMPTY_BUFFER;
        }
        isIdle = false;
        socket.flush();
        if (encoder.hasOpenGroup()) {
            scheduleParity();
        }
    }

    private synchronized void sendDatagram(byte[] datagram) {
        LONG.set(datagram, Datagrams.ACKNOWLEDGED, decoder.getHighestSequence());
        LONG.set(datagram, Datagrams.RECEIVED_COUNT, decoder.getReceivedCount());
        isAcknowledgementDue = false;
        long sequence = window.recordDatagram(Datagrams.hasFragment(datagram), System.nanoTime());
        if (socket.isWritable()) {
            counters.sentCount.increment();
            socket.write(Unpooled.wrappedBuffer(sendCipher.sealDatagram(sequence, datagram)));
        }
    }

    private void scheduleParity() {
        if (!isParityScheduled) {
            isParityScheduled = true;
            socket.eventLoop().schedule(parityTask, PARITY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sendParity() {
        isParityScheduled = false;
        if (encoder.hasOpenGroup() || isAcknowledgementDue) {
            encoder.endGroup();
            socket.flush();
        }
    }

    /** Probes find out whether datagrams pass, and keep the state of firewalls alive. */
    private void runTick() {
        boolean isReachable;
        synchronized (this) {
            window.decayIfUnused();
            isReachable = window.isReachable(System.nanoTime());
        }
        if (isEnabled && (isIdle || !isReachable)) {
            flushFrames();
        }
        isIdle = true;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket message) {
        try {
            receivePacket(ByteBufUtil.getBytes(message.content()));
        } catch (IOException malformed) {
            connection.pipeline().fireExceptionCaught(malformed);
        }
    }

    private void receivePacket(byte[] packet) throws IOException {
        byte[] datagram = receiveCipher.openDatagram(packet);
        if (datagram == null || !decoder.decodeDatagram(DatagramCipher.getSequence(packet), datagram)) {
            counters.rejectedCount.increment();
            return;
        }
        synchronized (this) {
            window.recordAcknowledgement(
                    (long) LONG.get(datagram, Datagrams.ACKNOWLEDGED),
                    (long) LONG.get(datagram, Datagrams.RECEIVED_COUNT),
                    System.nanoTime());
        }
        if (datagram.length > Datagrams.HEADER_LENGTH) {
            isAcknowledgementDue = true;
            scheduleParity();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // An ICMP error is not authenticated, and is normal where UDP is filtered.
        if (!(cause instanceof IOException)) {
            connection.pipeline().fireExceptionCaught(cause);
        }
    }
}
