package org.hopproof.relay.bandwidth;

import static org.hopproof.relay.bandwidth.SharedWindow.QUEUE_MILLIS;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Timing;

/**
 * The results in flight on one link to a host, and that link's part of the {@link SharedWindow}. A frame of results
 * names a random receipt, which the host returns, so it cannot acknowledge what it has not received. Bytes on their way
 * over a long route are in no queue, so they are charged only in part. Not thread-safe.
 */
public final class LinkWindow {
    /** Results of up to this many bytes in all need no receipt, which spares a quiet host a packet for each lookup. */
    private static final int MAX_UNTRACKED_BYTES = 4 << 10;

    /** Bounds the share that a host gains by delaying its receipts while the relay is idle. */
    private static final int MAX_ROUND_TRIP_MILLIS = 4 * QUEUE_MILLIS;

    /** A host keeps a quarter of a share more outstanding than is in flight, so that the relay has lookups when a receipt arrives. */
    private static final float GRANT_PER_SHARE = 1.25f;

    /** Two flights. A host that keeps to its grant waits for a fraction of one. */
    private static final int MAX_WAIT_MILLIS = 2 * QUEUE_MILLIS;

    private static final int UNKNOWN = -1;

    /** The weight of one frame in {@link #meanResultBytes}. */
    private static final float SAMPLE_WEIGHT = 1f / 8;

    /** {@code queueMillis} is the delay that the flight met in the relay's queue at most, or {@link #UNKNOWN}. */
    private record Flight(
            int receipt, int byteCount, int chargedBytes, long period, long sendMillis, int queueMillis) {}

    private final SharedWindow shared;
    private final int linkCount;
    private final IntSupplier random;
    private final ArrayDeque<Flight> flights = new ArrayDeque<>(1);
    private long chargedBytes;
    private int untrackedBytes;
    private int roundTripMillis;
    private boolean isInSeries;

    /** The drains of the shared window that this link has had a measurement for. */
    private int measuredDrainCount;

    private long seriesStartMillis;
    private float meanResultBytes = 512;
    private boolean isBlocked;

    /** {@code linkCount} is the number of the host's links to this relay, which divide its share. */
    public LinkWindow(SharedWindow shared, int linkCount, IntSupplier random) {
        this.shared = shared;
        this.linkCount = linkCount;
        this.random = random;
        measuredDrainCount = shared.getEndedDrainCount();
    }

    /** Sets the round trip that holds until results have measured it, from a ping that may have met the queue. */
    public void setRoundTrip(int millis) {
        roundTripMillis = Math.max(0, Math.min(MAX_ROUND_TRIP_MILLIS, millis - shared.estimateQueueMillis()));
    }

    /** Returns the bytes in flight for each charged one. */
    private float getRouteFactor() {
        return (float) (QUEUE_MILLIS + roundTripMillis) / QUEUE_MILLIS;
    }

    /** Returns how many of the waiting lookups may be answered now. With 0, a receipt is due. */
    public int countSendableResults() {
        int count = (int) (shared.getSendableBytes(chargedBytes, linkCount) * getRouteFactor() / meanResultBytes);
        if (count > 0) {
            return count;
        }
        if (flights.isEmpty()) {
            return 1;
        }
        shared.recordBlockedLink();
        setBlocked(true);
        return 0;
    }

    private void setBlocked(boolean newValue) {
        if (isBlocked != newValue) {
            isBlocked = newValue;
            shared.blockedHosts.updateLink(newValue, linkCount);
        }
    }

    /** Counts {@code frame}, which has {@code resultCount} results, and writes its receipt and the host's grant into it. */
    public void recordResults(ByteBuf frame, int resultCount, long nowMillis) {
        int frameBytes = frame.readableBytes();
        meanResultBytes += ((float) frameBytes / Math.max(1, resultCount) - meanResultBytes) * SAMPLE_WEIGHT;
        untrackedBytes += frameBytes;
        int receipt = LookupFrames.NO_RECEIPT;
        if (untrackedBytes >= Math.min(MAX_UNTRACKED_BYTES, shared.getFairShareBytes() / linkCount / 2)) {
            receipt = random.getAsInt() | 1;
            int charge = (int) (untrackedBytes / getRouteFactor());
            int queueMillis = estimateQueueMillis();
            if (flights.isEmpty()) {
                shared.activeHosts.updateLink(true, linkCount);
            }
            long period = shared.chargeBytes(charge, nowMillis);
            flights.add(new Flight(receipt, untrackedBytes, charge, period, nowMillis, queueMillis));
            chargedBytes += charge;
            untrackedBytes = 0;
        }
        frame.setInt(LookupFrames.RECEIPT, receipt).setInt(LookupFrames.GRANT, getGrant());
    }

    /** A link that sent nothing in the last drain measures its next flight, while the window is still accurate. */
    private int estimateQueueMillis() {
        int endedCount = shared.getEndedDrainCount();
        if (shared.isDrained()) {
            measuredDrainCount = endedCount + (shared.isDraining() ? 1 : 0);
            return 0;
        } else if (measuredDrainCount < endedCount) {
            measuredDrainCount = endedCount;
            return shared.estimateQueueMillis();
        }
        return UNKNOWN;
    }

    /** Returns the lookups that the host should have outstanding on this link. */
    public int getGrant() {
        return (int) (GRANT_PER_SHARE
                * shared.getGrantedBytes(chargedBytes * linkCount)
                / linkCount
                * getRouteFactor()
                / meanResultBytes);
    }

    /**
     * Returns whether lookups that have waited here for {@code waitMillis} are refused. A host learns of a flood only a
     * round trip after its start, and what it has sent by then would keep all its later lookups late.
     */
    public boolean isTooLate(int waitMillis) {
        return waitMillis > MAX_WAIT_MILLIS + roundTripMillis;
    }

    /** Ends the flights up to the one with {@code receipt}, if any has it, and those that the host has given up. */
    public void acceptReceipt(int receipt, long nowMillis) {
        int count = 0;
        int acknowledgedCount = 0;
        for (Flight flight : flights) {
            count++;
            if (flight.receipt == receipt) {
                acknowledgedCount = count;
                break;
            }
        }
        for (; acknowledgedCount > 0; acknowledgedCount--) {
            Flight flight = flights.element();
            int millis = (int) (nowMillis - flight.sendMillis) - Math.max(0, flight.queueMillis);
            addRoundTripSample(Math.max(0, millis), flight.queueMillis != UNKNOWN, nowMillis);
            releaseOldest(true, nowMillis);
        }
        while (!flights.isEmpty() && nowMillis - flights.element().sendMillis > Timing.REPLY_TIMEOUT_MILLIS) {
            releaseOldest(false, nowMillis);
        }
    }

    /** The estimate rises only with flights that met no queue, to the shortest of a series. */
    private void addRoundTripSample(int millis, boolean isUnqueued, long nowMillis) {
        if (isUnqueued && (!isInSeries || nowMillis - seriesStartMillis > Timing.REPLY_TIMEOUT_MILLIS)) {
            seriesStartMillis = nowMillis;
            roundTripMillis = MAX_ROUND_TRIP_MILLIS;
        }
        isInSeries = isUnqueued;
        roundTripMillis = Math.min(roundTripMillis, millis);
    }

    private void releaseOldest(boolean isDelivered, long nowMillis) {
        Flight flight = flights.remove();
        chargedBytes -= flight.chargedBytes;
        setBlocked(false);
        if (flights.isEmpty()) {
            shared.activeHosts.updateLink(false, linkCount);
        }
        shared.releaseBytes(flight.period, flight.chargedBytes, isDelivered ? flight.byteCount : 0, nowMillis);
    }

    /** Follows the end of the link. */
    public void releaseAll(long nowMillis) {
        while (!flights.isEmpty()) {
            releaseOldest(false, nowMillis);
        }
    }
}
