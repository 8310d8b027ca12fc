package org.hopproof.relay.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The frames of a {@link Link}. Each has a header of {@link #HEADER_LENGTH} bytes, all big-endian, at the offsets
 * below. A relay reads only the header. Hosts and relays are named by their indexes in the directory, and a slot is one
 * of a host's event loops.
 */
public final class Frames {
    public static final int VERSION = 3;

    /**
     * Code: the version. Source slot: a host's slot. Target slot: its number of slots, or 0 from a relay.
     */
    public static final int HELLO = 1;

    /** Source host: a timestamp, which the {@link #PONG} repeats. */
    public static final int PING = 2;

    public static final int PONG = 3;
    public static final int QUESTIONS = 4;
    public static final int REPLIES = 5;

    /** The header of undeliverable {@link #QUESTIONS} with source and target swapped. Code: the cause. */
    public static final int BOUNCE = 6;

    /** The sender closes the link after {@link Timing#MAX_ROUND_TRIP_MILLIS}. It expects no further questions on it, only replies. */
    public static final int DRAIN = 7;

    /** From the relay that opened a link to another. Code: 1 to send messages as datagrams, 0 to stop. Two keys follow. */
    public static final int DATAGRAM_KEYS = 8;

    /** From a host to its relay. See {@code LookupFrames} for this type and the next. */
    public static final int LOOKUPS = 9;

    public static final int LOOKUP_RESULTS = 10;

    /** Code: the operation. See {@code BundleFrames}. */
    public static final int BUNDLES = 11;

    /** From a relay to a host's first slot. See {@link RelayReport}. */
    public static final int REPORT = 12;

    public static final int CAUSE_HOST_ABSENT = 0;
    public static final int CAUSE_RELAY_UNREACHABLE = 1;

    /** A target host that no relay has, so that the bounce measures the way to the target relay. */
    public static final int NO_HOST = -1;

    /** After the 16-bit length of the rest of the frame. */
    public static final int TYPE = 2;

    public static final int CODE = 3;
    public static final int SOURCE_SLOT = 4;
    public static final int TARGET_SLOT = 6;
    public static final int SOURCE_HOST = 8;
    public static final int TARGET_HOST = 12;
    public static final int SOURCE_RELAY = 16;
    public static final int TARGET_RELAY = 20;
    public static final int HEADER_LENGTH = 24;
    public static final int MAX_LENGTH = 32 * 1024;

    /** The most plaintext in one TLS record. A receiver rarely has to reassemble a frame that is a whole record. */
    public static final int TLS_RECORD_LENGTH = 16 * 1024;

    public static final int MAX_SLOT_COUNT = 1024;

    private Frames() {}

    /** Sleeps for {@link Timing#MAX_ROUND_TRIP_MILLIS}, or until the thread is interrupted. */
    public static void waitForDrain() {
        try {
            Thread.sleep(Timing.MAX_ROUND_TRIP_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the flow of the messages for whose source only the relay at {@code relayIndex} vouches. No host has it. */
    public static int getRelayFlowId(int relayIndex) {
        return Integer.MIN_VALUE + relayIndex;
    }

    public static boolean isMessage(int type) {
        return type >= QUESTIONS && type <= BOUNCE;
    }

    /** Appends a header whose other fields are 0, and returns its index for {@link #endFrame}. */
    public static int beginFrame(ByteBuf output, int type, int code) {
        int start = output.writerIndex();
        output.writeInt(type << Byte.SIZE | code).writeZero(HEADER_LENGTH - Integer.BYTES);
        return start;
    }

    /** Sets the length of the frame that runs from {@code start} to the writer index. */
    public static ByteBuf endFrame(ByteBuf output, int start) {
        return output.setShort(start, output.writerIndex() - start - Short.BYTES);
    }

    /** Returns a frame that has only a header, whose other fields are 0. */
    public static ByteBuf createHeader(int type) {
        return Unpooled.wrappedBuffer(new byte[HEADER_LENGTH])
                .setShort(0, HEADER_LENGTH - Short.BYTES)
                .setByte(TYPE, type);
    }

    /** Writes the header of {@code frame}, which ends at its writer index. The first relay fills in the source host and relay. */
    public static void setTarget(
            ByteBuf frame, int type, int sourceSlot, int targetHost, int targetSlot, int targetRelay) {
        frame.setShort(0, frame.writerIndex() - Short.BYTES)
                .setByte(TYPE, type)
                .setShort(SOURCE_SLOT, sourceSlot)
                .setShort(TARGET_SLOT, targetSlot)
                .setInt(TARGET_HOST, targetHost)
                .setInt(TARGET_RELAY, targetRelay);
    }

    public static ByteBuf createBounce(ByteBuf frame, int cause) {
        return createHeader(BOUNCE)
                .setByte(CODE, cause)
                .setShort(TARGET_SLOT, frame.getShort(SOURCE_SLOT))
                .setShort(SOURCE_SLOT, frame.getShort(TARGET_SLOT))
                .setInt(SOURCE_HOST, frame.getInt(TARGET_HOST))
                .setInt(TARGET_HOST, frame.getInt(SOURCE_HOST))
                .setInt(SOURCE_RELAY, frame.getInt(TARGET_RELAY))
                .setInt(TARGET_RELAY, frame.getInt(SOURCE_RELAY));
    }
}
