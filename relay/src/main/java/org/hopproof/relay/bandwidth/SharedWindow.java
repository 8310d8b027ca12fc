package org.hopproof.relay.bandwidth;

import java.util.Arrays;

/*
 * The connections of a relay share one queue, in front of its uplink, and TCP fills that queue until packets are lost.
 * So the relay keeps only as many bytes of results unacknowledged as it has lately delivered in QUEUE_MILLIS. Further
 * lookups wait in their own link's queue, where they delay no other host.
 *
 * Time passes in periods of QUEUE_MILLIS, so the bytes delivered in a period are the window for that rate. While the
 * queue is shorter than that, more is delivered than the window holds, and the window grows at once. It shrinks only to
 * the highest rate of the last SAMPLE_COUNT congested periods, so neither a stall nor idleness reduces it.
 *
 *            the window has lost a quarter, or MAX_CONGESTED_COUNT periods were congested in a row
 *   OPEN  ---------------------------------------------------------------------------------------------------->  DRAINING
 *         <------------------a round trip after it has drained, or after DRAIN_COUNT periods ------------------
 *
 * A route that has become longer looks like a queue, and would shrink the window without end. DRAINING uses a fraction of
 * the window, so that the links measure their round trips without the queue.
 */
/** The bytes of results that a relay may have in flight to all its hosts. Thread-safe. */
public final class SharedWindow {
    /** The delay that a full window adds to every link. Shorter delays at the hosts cost no bandwidth. */
    public static final int QUEUE_MILLIS = 30;

    /** {@link #QUEUE_MILLIS} at 560 Mbit/s. */
    private static final long INITIAL_BYTES = 2 << 20;

    private static final long MIN_BYTES = 128 << 10;

    /** Also the periods after which unacknowledged bytes count as held by a stalled host, and not by the queue. */
    private static final int SAMPLE_COUNT = 8;

    /** A host may have this multiple of the unused window in flight. Busy hosts thus converge on equal shares. */
    private static final int SHARE_PER_FREE_BYTE = 4;

    private static final float GUARANTEED_SHARE = 0.75f;

    /** The periods after which a long queue counts. A stall or a longer route interrupts the deliveries for fewer. */
    private static final int LONG_QUEUE_COUNT = 4;

    private static final int DRAINED_DIVISOR = 8;
    private static final int DRAIN_COUNT = 10;
    private static final int MAX_CONGESTED_COUNT = 300;

    /** The hosts with results in flight, and those of them that have had to wait since their last receipt. */
    final HostCount activeHosts = new HostCount();

    final HostCount blockedHosts = new HostCount();

    /** The unacknowledged bytes by the period of their sending. */
    private final long[] chargedBytes = new long[SAMPLE_COUNT];

    private final long[] rateSamples = new long[SAMPLE_COUNT];
    private int nextSampleIndex;
    private long maxSampleBytes = INITIAL_BYTES;
    private long totalChargedBytes;

    private long period;
    private long periodStartMillis;
    private long deliveredBytes;
    private boolean isPeriodCongested;
    private int longQueueCount;
    private long previousDeliveredBytes;
    private long previousPeriodMillis = QUEUE_MILLIS;

    /** Since the last drain: the consecutive congested periods, and the largest window. */
    private int congestedCount;

    private long peakBytes;
    private int remainingDrainCount;
    private int endedDrainCount;

    private volatile long windowBytes = INITIAL_BYTES;

    private volatile long freeBytes = INITIAL_BYTES;

    /** Less than the window in DRAINING. */
    private volatile long usableBytes = INITIAL_BYTES;

    private long congestedMillis;

    public SharedWindow(long nowMillis) {
        periodStartMillis = nowMillis;
        Arrays.fill(rateSamples, INITIAL_BYTES);
    }

    /** Returns the total time in which the window was the limit, or results queued. */
    public synchronized long getCongestedMillis() {
        return congestedMillis;
    }

    /** Returns the bytes in flight on which the hosts that wait for the window converge. */
    float getFairShareBytes() {
        return windowBytes / blockedHosts.getCount();
    }

    /**
     * Returns the bytes that a host with {@code hostBytes} in flight can count on. Near the capacity few hosts are blocked at
     * any moment, and the fair share among those would invite all others to overrun the window.
     */
    float getGrantedBytes(long hostBytes) {
        return Math.min(
                getFairShareBytes(), Math.max(windowBytes / activeHosts.getCount(), (float) (hostBytes + freeBytes)));
    }

    /** Returns the bytes that a link may add to its {@code linkBytes} in flight, as one of a host's {@code linkCount}. */
    float getSendableBytes(long linkBytes, int linkCount) {
        // Sending lowers the free bytes too.
        float dynamicBytes =
                (float) (SHARE_PER_FREE_BYTE * freeBytes - linkBytes * linkCount) / (linkCount + SHARE_PER_FREE_BYTE);
        // This part of an equal share lets a quiet host send a burst without waiting for the others to give way.
        float guaranteedBytes = GUARANTEED_SHARE * usableBytes / (activeHosts.getCount() * linkCount) - linkBytes;
        return Math.max(guaranteedBytes, Math.min(dynamicBytes, getFairShareBytes() / linkCount - linkBytes));
    }

    synchronized boolean isDraining() {
        return remainingDrainCount > 0;
    }

    synchronized int getEndedDrainCount() {
        return endedDrainCount;
    }

    /** Returns an upper bound of the queue's delay, unless the window is too large. */
    synchronized int estimateQueueMillis() {
        return (int) (QUEUE_MILLIS * totalChargedBytes / windowBytes);
    }

    /** Returns whether so little is in flight that a result sent now measures its link's round trip. */
    synchronized boolean isDrained() {
        long limitBytes = remainingDrainCount > 0 ? 2 * maxSampleBytes / DRAINED_DIVISOR : MIN_BYTES / DRAINED_DIVISOR;
        return totalChargedBytes <= limitBytes || maxSampleBytes == MIN_BYTES;
    }

    /** Counts {@code byteCount} as in flight, and returns the period that {@link #releaseBytes} needs. */
    synchronized long chargeBytes(long byteCount, long nowMillis) {
        advanceTime(nowMillis);
        addCharge(period, byteCount);
        updateWindow();
        return period;
    }

    /** Reverses {@link #chargeBytes}. {@code deliveredByteCount} is 0 unless the host has acknowledged the bytes. */
    synchronized void releaseBytes(long chargePeriod, long byteCount, long deliveredByteCount, long nowMillis) {
        advanceTime(nowMillis);
        if (period - chargePeriod < SAMPLE_COUNT) {
            addCharge(chargePeriod, -byteCount);
        }
        deliveredBytes += deliveredByteCount;
        updateWindow();
    }

    /** Notes that a link has lookups and no share left. */
    synchronized void recordBlockedLink() {
        isPeriodCongested |= 2 * totalChargedBytes >= usableBytes;
    }

    private void addCharge(long chargePeriod, long byteCount) {
        chargedBytes[(int) (chargePeriod % SAMPLE_COUNT)] += byteCount;
        totalChargedBytes += byteCount;
    }

    private void advanceTime(long nowMillis) {
        long elapsedMillis = nowMillis - periodStartMillis;
        if (elapsedMillis < QUEUE_MILLIS) {
            return;
        }
        if (remainingDrainCount > 0) {
            // Each link needs a further round trip, which is about as long as the drain has taken. One result for each
            // of very many links may keep the window from draining, so the state ends regardless.
            int elapsedCount = DRAIN_COUNT - --remainingDrainCount;
            remainingDrainCount = isDrained() ? Math.min(remainingDrainCount, elapsedCount + 1) : remainingDrainCount;
            endedDrainCount += remainingDrainCount == 0 ? 1 : 0;
        } else {
            // The acknowledgements that a stall has held back arrive in the next period, so a sample covers two.
            long sampleBytes =
                    (previousDeliveredBytes + deliveredBytes) * QUEUE_MILLIS / (previousPeriodMillis + elapsedMillis);
            checkQueueLength(sampleBytes);
            addRateSample(sampleBytes);
            startDrainIfDue();
        }
        congestedMillis += isPeriodCongested ? QUEUE_MILLIS : 0;
        previousDeliveredBytes = deliveredBytes;
        previousPeriodMillis = elapsedMillis;
        deliveredBytes = 0;
        isPeriodCongested = false;
        periodStartMillis = nowMillis;
        for (long count = Math.min(SAMPLE_COUNT, elapsedMillis / QUEUE_MILLIS); count > 0; count--) {
            period++;
            activeHosts.endPeriod();
            blockedHosts.endPeriod();
            addCharge(period, -chargedBytes[(int) (period % SAMPLE_COUNT)]);
        }
    }

    /** A window that is far too large blocks no link, but it holds the deliveries of several periods. */
    private void checkQueueLength(long sampleBytes) {
        long limitBytes = Math.max(MIN_BYTES, longQueueCount == LONG_QUEUE_COUNT ? sampleBytes : 2 * sampleBytes);
        longQueueCount = totalChargedBytes > limitBytes ? Math.min(LONG_QUEUE_COUNT, longQueueCount + 1) : 0;
        isPeriodCongested |= longQueueCount == LONG_QUEUE_COUNT;
    }

    /** Without congestion the rate shows the demand, which is only a lower bound of the bandwidth. */
    private void addRateSample(long sampleBytes) {
        if (isPeriodCongested || sampleBytes > maxSampleBytes) {
            rateSamples[nextSampleIndex] = sampleBytes;
            nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
            maxSampleBytes =
                    Math.max(MIN_BYTES, Arrays.stream(rateSamples).max().orElseThrow());
        }
    }

    private void startDrainIfDue() {
        congestedCount = isPeriodCongested ? congestedCount + 1 : 0;
        // The initial window is no measurement.
        peakBytes = maxSampleBytes == INITIAL_BYTES ? 0 : Math.max(peakBytes, maxSampleBytes);
        if (4 * maxSampleBytes < 3 * peakBytes || congestedCount == MAX_CONGESTED_COUNT) {
            peakBytes = 0;
            remainingDrainCount = DRAIN_COUNT;
            congestedCount = 0;
        }
    }

    private void updateWindow() {
        long bytes = Math.max(
                maxSampleBytes, Math.max(deliveredBytes, previousDeliveredBytes * QUEUE_MILLIS / previousPeriodMillis));
        windowBytes = bytes;
        usableBytes = remainingDrainCount > 0 ? bytes / DRAINED_DIVISOR : bytes;
        freeBytes = usableBytes - totalChargedBytes;
    }
}
