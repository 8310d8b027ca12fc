package org.hopproof.relay.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.security.SecureRandom;
import org.hopproof.net.Address;
import org.hopproof.net.SocketTuning;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one link between relays sends its messages on a {@link DatagramPath}, and sets that up. On a long
 * round trip, TCP's retransmissions and slow start would miss the deadline; on a short one, TCP costs less CPU time. The
 * initiator decides, and sends the keys in a {@link Frames#DATAGRAM_KEYS} frame. Only {@link #offerFrame} is
 * thread-safe; all else runs on the link's event loop.
 */
public final class DatagramRoute {
    public static final int MIN_ROUND_TRIP_MILLIS = 20;

    /** What the links of a relay share. A {@code minRoundTripMillis} of 0 makes every link use datagrams at once. */
    public record Context(Transport transport, int minRoundTripMillis, DatagramCounters counters) {}

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int INITIAL_SAMPLE_COUNT = 3;

    /** After a short round trip, long ones more likely mean an overloaded machine than a longer route. */
    private static final int CHANGE_SAMPLE_COUNT = 30;

    private final Context context;
    private final Channel connection;
    private final @Nullable Address dialedAddress;
    private final FrameListener listener;
    private volatile @Nullable DatagramPath path;
    private int missingSampleCount;
    private boolean isEnabled;

    /** {@code dialedAddress} is null for an accepted {@code connection}. */
    public DatagramRoute(Context context, Channel connection, @Nullable Address dialedAddress, FrameListener listener) {
        this.context = context;
        this.connection = connection;
        this.dialedAddress = dialedAddress;
        this.listener = listener;
        missingSampleCount = Math.min(INITIAL_SAMPLE_COUNT, context.minRoundTripMillis);
    }

    /** Returns false if the caller must send {@code frame} on the connection. Otherwise it keeps a copy. */
    public boolean offerFrame(int flowId, ByteBuf frame) {
        DatagramPath current = path;
        return current != null && current.offerFrame(flowId, frame);
    }

    /** Returns the frame that the initiator must send if this round trip changes the decision, or null. */
    public @Nullable ByteBuf recordRoundTrip(int millis) {
        DatagramPath current = path;
        if (current != null) {
            current.recordConnectionRoundTrip(millis);
        }
        missingSampleCount =
                millis < context.minRoundTripMillis ? CHANGE_SAMPLE_COUNT : Math.max(0, missingSampleCount - 1);
        if (dialedAddress == null || isEnabled == (missingSampleCount == 0)) {
            return null;
        }
        isEnabled = !isEnabled;
        byte[] keys = new byte[DatagramPath.KEYS_LENGTH];
        RANDOM.nextBytes(keys);
        applyDecision(keys, isEnabled);
        ByteBuf frame = Unpooled.wrappedBuffer(new byte[Frames.HEADER_LENGTH + keys.length]);
        Frames.setTarget(frame, Frames.DATAGRAM_KEYS, 0, 0, 0, 0);
        return frame.setByte(Frames.CODE, isEnabled ? 1 : 0).setBytes(Frames.HEADER_LENGTH, keys);
    }

    /** Follows the initiator's {@link Frames#DATAGRAM_KEYS}. */
    public void acceptDecision(ByteBuf frame) throws IOException {
        if (dialedAddress != null || frame.readableBytes() != Frames.HEADER_LENGTH + DatagramPath.KEYS_LENGTH) {
            throw new IOException("unexpected datagram keys in a frame of " + frame.readableBytes() + " bytes");
        }
        applyDecision(
                ByteBufUtil.getBytes(frame, Frames.HEADER_LENGTH, DatagramPath.KEYS_LENGTH),
                frame.getBoolean(Frames.CODE));
    }

    /** Only the first keys of a link are used, so its sequence numbers never restart. */
    private void applyDecision(byte[] keys, boolean usesDatagrams) {
        DatagramPath current = path;
        if (current == null) {
            current = new DatagramPath(
                    connection,
                    context.transport.connectDatagram(connection, dialedAddress),
                    keys,
                    dialedAddress != null,
                    listener,
                    context.counters);
            path = current;
        }
        current.setEnabled(usesDatagrams);
        // Beside datagrams, the connection carries mostly bundles.
        if (usesDatagrams) {
            SocketTuning.selectBbr(connection);
        } else {
            SocketTuning.replaceBbr(connection);
        }
    }
}
