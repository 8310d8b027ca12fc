package org.hopproof.log.replica;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Predicate;
import org.hopproof.net.Fingerprint;

/*
 * A host without a route holds a slot from its first request until the directory has its route. In that time it fetches a snapshot,
 * writes its record and measures the relays. So hosts join as fast as replicas and relays complete those steps, and no faster.
 *
 * Without a free slot, a host gets a time at which to ask again. These times are evenly spaced, so the rate of requests does not
 * grow with the number of waiting hosts.
 */

/** Limits the members' hosts that join through one replica at a time. It has no clock, and is not thread-safe. */
final class JoinQueue {
    static final int MIN_SLOT_COUNT = 128;

    /** 200 joins a second, which take about four cores of a replica. */
    static final int MAX_SLOT_COUNT = 400;

    /** With three replicas, each relay then sends 24 snapshots at a time. */
    static final int SLOTS_PER_RELAY = 8;

    /** Frees the slot of a host that has stopped, or of a command, which publishes no route. */
    static final long SLOT_TIMEOUT_MILLIS = 30_000;

    /** As many hosts as there are slots ask again in this time. A join takes longer, so few slots stay free. */
    static final long ROUND_MILLIS = 2_000;

    private static final long MIN_WAIT_MILLIS = 1_000;
    private static final long RELEASE_INTERVAL_MILLIS = 50;

    private record Slot(Fingerprint host, long endMillis) {}

    private final Int2ObjectOpenHashMap<Slot> slotsByAsn = new Int2ObjectOpenHashMap<>();

    /** In ascending order of time. */
    private final Int2LongLinkedOpenHashMap retryMillisByAsn = new Int2LongLinkedOpenHashMap();

    private long lastRetryMillis = Long.MIN_VALUE;
    private long nextReleaseMillis = Long.MIN_VALUE;

    /** Returns 0 if {@code host} of the member {@code asn} may join now, or the time in milliseconds after which it should ask again. */
    long requestSlot(int asn, Fingerprint host, int relayCount, Predicate<Fingerprint> hasRoute, long nowMillis) {
        releaseEntries(hasRoute, nowMillis);
        int slotCount = Math.max(MIN_SLOT_COUNT, Math.min(MAX_SLOT_COUNT, SLOTS_PER_RELAY * relayCount));
        if (slotsByAsn.containsKey(asn)) {
            return 0;
        }
        if (slotsByAsn.size() < slotCount) {
            slotsByAsn.put(asn, new Slot(host, nowMillis + SLOT_TIMEOUT_MILLIS));
            return 0;
        }
        if (!retryMillisByAsn.containsKey(asn)) {
            lastRetryMillis = Math.max(nowMillis + MIN_WAIT_MILLIS, lastRetryMillis + ROUND_MILLIS / slotCount);
            retryMillisByAsn.put(asn, lastRetryMillis);
        }
        return retryMillisByAsn.get(asn) - nowMillis;
    }

    private void releaseEntries(Predicate<Fingerprint> hasRoute, long nowMillis) {
        while (!retryMillisByAsn.isEmpty() && retryMillisByAsn.get(retryMillisByAsn.firstIntKey()) <= nowMillis) {
            retryMillisByAsn.removeFirstLong();
        }
        if (nowMillis >= nextReleaseMillis) {
            nextReleaseMillis = nowMillis + RELEASE_INTERVAL_MILLIS;
            slotsByAsn.values().removeIf(slot -> slot.endMillis <= nowMillis || hasRoute.test(slot.host));
        }
    }
}
