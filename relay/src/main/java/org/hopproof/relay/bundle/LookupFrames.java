package org.hopproof.relay.bundle;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.hopproof.relay.link.Frames;

/**
 * The entries after the header of {@link Frames#LOOKUPS} and {@link Frames#LOOKUP_RESULTS}. A relay answers the lookups
 * of a link once each and in order, in frames whose bounds are its own.
 *
 * <pre>
 * lookup = tag (4) | prover (4) | epoch (4) | id (16) | prefix length (2)
 * result = tag (4) | MISS, AWAITED, REFUSED or the length (2) | that prefix of the sealed answer
 * </pre>
 *
 * The header of results has a {@link #RECEIPT} and a {@link #GRANT}. That of lookups repeats the latest receipt, and a
 * host that has no lookup sends it alone.
 */
public final class LookupFrames {
    /** In the header: a random number that the host returns once it has the frame, or {@link #NO_RECEIPT}. */
    public static final int RECEIPT = Frames.SOURCE_HOST;

    public static final int NO_RECEIPT = 0;

    /** In the header of results: the lookups that the host should have outstanding on this link. */
    public static final int GRANT = Frames.TARGET_HOST;

    public static final int PROVER = 4;
    public static final int EPOCH = 8;
    public static final int ID_HIGH = 12;
    public static final int ID_LOW = 20;
    public static final int PREFIX_LENGTH = 28;
    public static final int LOOKUP_LENGTH = 30;
    public static final int MAX_LOOKUP_COUNT = (Frames.MAX_LENGTH - Frames.HEADER_LENGTH) / LOOKUP_LENGTH;

    /** The most unanswered lookups of one link. A relay closes a link that has more. */
    public static final int MAX_PENDING_COUNT = 1 << 16;

    /** The prover of a lookup that only tests whether the relay replies. AS 0 is never a member. */
    public static final int PROBE_PROVER = 0;

    public static final int RESULT_HEADER_LENGTH = 6;

    /** The relay has no such answer and expects none soon. */
    public static final int MISS = 0;

    /** The relay expects the bundle of that epoch within seconds. */
    public static final int AWAITED = 1;

    /** The lookup has waited too long for the relay's bandwidth. */
    public static final int REFUSED = 2;

    /** Receives the results of one frame. */
    public interface ResultListener {
        /** The sealed answer is the {@code length} bytes at {@code offset} of {@code frame}. */
        void onHit(int tag, byte[] frame, int offset, int length);

        void onMiss(int tag, boolean isAwaited);

        void onRefusal(int tag);
    }

    private LookupFrames() {}

    /** Appends a lookup to a frame from {@link Frames#beginFrame}, which must be on the heap. */
    public static void writeLookup(
            ByteBuf frame, int tag, int prover, int epoch, long idHigh, long idLow, int prefixLength) {
        int index = frame.ensureWritable(LOOKUP_LENGTH).writerIndex();
        byte[] bytes = frame.writerIndex(index + LOOKUP_LENGTH).array();
        int offset = frame.arrayOffset() + index;
        INT.set(bytes, offset, tag);
        INT.set(bytes, offset + PROVER, prover);
        INT.set(bytes, offset + EPOCH, epoch);
        LONG.set(bytes, offset + ID_HIGH, idHigh);
        LONG.set(bytes, offset + ID_LOW, idLow);
        bytes[offset + PREFIX_LENGTH] = (byte) (prefixLength >> Byte.SIZE);
        bytes[offset + PREFIX_LENGTH + 1] = (byte) prefixLength;
    }

    /** Reads all of {@code lookups}, and returns a frame that refuses them. */
    public static ByteBuf createRefusals(ByteBuf lookups) {
        ByteBuf frame = Unpooled.buffer();
        Frames.beginFrame(frame, Frames.LOOKUP_RESULTS, 0);
        for (; lookups.isReadable(); lookups.skipBytes(LOOKUP_LENGTH)) {
            frame.writeInt(lookups.getInt(lookups.readerIndex())).writeShort(REFUSED);
        }
        return Frames.endFrame(frame, 0);
    }

    /** Reads the frame from index 0 to {@code end}. Throws at a truncated result, after passing on those before it. */
    public static void readResults(byte[] frame, int end, ResultListener listener) throws IOException {
        for (int offset = Frames.HEADER_LENGTH; offset < end; ) {
            int answerOffset = offset + RESULT_HEADER_LENGTH;
            int length = answerOffset <= end ? (char) (int) INT.get(frame, answerOffset - Integer.BYTES) : MISS;
            int nextOffset = answerOffset + (length > REFUSED ? length : 0);
            if (nextOffset > end) {
                throw new IOException("the result at offset " + offset + " exceeds the frame's " + end + " bytes");
            } else if (length == REFUSED) {
                listener.onRefusal((int) INT.get(frame, offset));
            } else if (length > REFUSED) {
                listener.onHit((int) INT.get(frame, offset), frame, answerOffset, length);
            } else {
                listener.onMiss((int) INT.get(frame, offset), length == AWAITED);
            }
            offset = nextOffset;
        }
    }
}
