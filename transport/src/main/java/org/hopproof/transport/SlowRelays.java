package org.hopproof.transport;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Finds the relays that still forward, but too late. Towards a distant host a repeated question would miss the deadline
 * too, so new questions must avoid such a relay. Of two slow relays, the one that was late more recently is avoided.
 * Confined to one event loop.
 */
final class SlowRelays {
    /** Below this round trip, the retransmission timer hides a slow relay. */
    static final int MIN_ROUND_TRIP_MILLIS = 40;

    /** A reply is late if it takes this much longer than the round trip. */
    static final int MAX_DELAY_MILLIS = 70;

    static final int AVOID_MILLIS = 30_000;

    /** A relay is slow after this many late replies in a row. */
    private static final int LATE_REPLY_COUNT = 3;

    private static final class RelayState {
        int lateReplyCount;
        int lastOtherRelay = -1;
        boolean wasSlow;
        int slowMillis;

        void recordLateReply(int nowMillis) {
            if (++lateReplyCount >= LATE_REPLY_COUNT) {
                wasSlow = true;
                slowMillis = nowMillis;
            }
        }
    }

    private final Int2ObjectOpenHashMap<RelayState> states = new Int2ObjectOpenHashMap<>(0);

    /** Takes a reply that passed both relays and took {@code delayMillis} longer than {@code roundTripMillis}. */
    void recordReply(int localRelay, int remoteRelay, int roundTripMillis, int delayMillis, int nowMillis) {
        if (roundTripMillis < MIN_ROUND_TRIP_MILLIS) {
            return;
        }
        RelayState local = states.computeIfAbsent(localRelay, unused -> new RelayState());
        RelayState remote = states.computeIfAbsent(remoteRelay, unused -> new RelayState());
        if (delayMillis <= MAX_DELAY_MILLIS) {
            local.lateReplyCount = 0;
            local.lastOtherRelay = -1;
            remote.lateReplyCount = 0;
            return;
        }
        remote.recordLateReply(nowMillis);
        // One slow remote relay delivers its replies in bursts, which must not count against the local one.
        if (local.lastOtherRelay != remoteRelay) {
            local.lastOtherRelay = remoteRelay;
            local.recordLateReply(nowMillis);
        }
    }

    /** Returns the one of a host's {@code relayIndexes} to avoid, or -1. */
    int findSlowest(int[] relayIndexes, int nowMillis) {
        if (states.isEmpty()) {
            return -1;
        }
        int slowest = -1;
        int lowestAgeMillis = AVOID_MILLIS;
        for (int relayIndex : relayIndexes) {
            RelayState state = states.get(relayIndex);
            if (state != null
                    && state.wasSlow
                    && Integer.compareUnsigned(nowMillis - state.slowMillis, lowestAgeMillis) < 0) {
                slowest = relayIndex;
                lowestAgeMillis = nowMillis - state.slowMillis;
            }
        }
        return slowest;
    }
}
