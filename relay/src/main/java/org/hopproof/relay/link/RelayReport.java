package org.hopproof.relay.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What a relay tells its hosts, so that they need not probe: its round trip to each relay, and whether it lacks the memory
 * for bundles. In a {@link Frames#REPORT}, the code is that flag, and the body has 16 bits for each relay index. Immutable.
 */
public final class RelayReport {
    public static final int UNREACHABLE = -1;

    private static final int MAX_RELAY_COUNT = (Frames.MAX_LENGTH - Frames.HEADER_LENGTH) / Short.BYTES;

    private final int[] roundTripMillis;
    private final boolean lacksMemory;

    /** Takes over {@code roundTripMillis}, which is by relay index. */
    public RelayReport(int[] roundTripMillis, boolean lacksMemory) {
        this.roundTripMillis = roundTripMillis;
        this.lacksMemory = lacksMemory;
    }

    public static RelayReport readFrom(ByteBuf frame) {
        int[] millis = new int[(frame.readableBytes() - Frames.HEADER_LENGTH) / Short.BYTES];
        Arrays.setAll(millis, index -> frame.getShort(Frames.HEADER_LENGTH + index * Short.BYTES));
        return new RelayReport(millis, frame.getByte(Frames.CODE) != 0);
    }

    public ByteBuf createFrame() {
        ByteBuf frame = Unpooled.buffer();
        Frames.beginFrame(frame, Frames.REPORT, lacksMemory ? 1 : 0);
        IntStream.of(roundTripMillis)
                .limit(MAX_RELAY_COUNT)
                .forEach(millis -> frame.writeShort(Math.min(Short.MAX_VALUE, millis)));
        return Frames.endFrame(frame, 0);
    }

    /** Returns {@link #UNREACHABLE} for a relay without a link. */
    public int getRoundTripMillis(int relayIndex) {
        return relayIndex < roundTripMillis.length ? Math.max(UNREACHABLE, roundTripMillis[relayIndex]) : UNREACHABLE;
    }

    public boolean lacksMemory() {
        return lacksMemory;
    }

    /** Returns whether a host that has {@code older} would choose as well as with this one. */
    public boolean isSimilarTo(RelayReport older) {
        return lacksMemory == older.lacksMemory
                && IntStream.range(0, roundTripMillis.length)
                        .allMatch(index -> isSimilar(getRoundTripMillis(index), older.getRoundTripMillis(index)));
    }

    /** Returns whether it differs from {@code older} at most in the round trips to reachable relays. */
    public boolean hasSameStates(RelayReport older) {
        return lacksMemory == older.lacksMemory
                && IntStream.range(0, roundTripMillis.length)
                        .allMatch(index -> (getRoundTripMillis(index) < 0) == (older.getRoundTripMillis(index) < 0));
    }

    /** Either round trip may be {@link #UNREACHABLE}. */
    public static boolean isSimilar(int firstMillis, int secondMillis) {
        return (firstMillis < 0) == (secondMillis < 0) && Math.abs(firstMillis - secondMillis) < Timing.NEAR_MILLIS / 2;
    }
}
