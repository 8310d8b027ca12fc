package org.hopproof.gateway.client;

import java.util.concurrent.TimeUnit;

/*
 *             a period has more than MAX_REFUSALS_PER_SECOND
 *   UNLIMITED ------------------------------------------------------------------> LIMITED
 *             <---- for a second, no route has exceeded the limit or waited ------------------
 *
 * A refusal costs a node nearly half as much as a verdict from its cache, so a session that sends three times the capacity
 * would get little else. The limit is the rate that the node has lately served, plus a probe that it refuses unless it has
 * more capacity. It is a rate and not a window, because the round trip of a verdict ranges from 1 to 200 ms.
 */
/** The rate at which one session may send new routes. It reads no clock. Not thread-safe. */
final class SendRate {
    /** Refusals at this rate take the node under 2% of a core. */
    private static final double PROBE_PER_SECOND = 20_000;

    private static final double MAX_REFUSALS_PER_SECOND = 2 * PROBE_PER_SECOND;

    /** The share by which the limit rises after a period in which the node has kept up. It doubles in each further one. */
    private static final double MIN_GROWTH = 1.0 / 64;

    private static final double MAX_GROWTH = 1.0 / 4;

    /** The time in which the served rate is forgotten. A node's pauses are much shorter. */
    private static final double MEMORY_SECONDS = 1;

    /** The work that a node queues for a session that it has had to refuse. */
    private static final double BURST_SECONDS = 0.03;

    /** Consecutive routes share their paths and their pages at the node, so every third route would cost it far more than a third. */
    private static final int MIN_RUN_LENGTH = 512;

    private static final double NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    private long periodStartNanos;
    private int sentCount;
    private int servedCount;
    private int refusedCount;
    private double peakServedPerSecond;

    /** 0 in UNLIMITED. */
    private double limitPerSecond;

    private double growth;
    private double tokenCount;
    private boolean isInRun;
    private long refillNanos;
    private long exhaustedNanos;

    SendRate(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    boolean isLimited() {
        return limitPerSecond > 0;
    }

    /** {@code tickNanos} is the time of the client's last tick, which starts a new period. */
    void recordResult(boolean isOverloaded, long tickNanos) {
        if (tickNanos != periodStartNanos) {
            endPeriod(tickNanos);
        }
        refusedCount += isOverloaded ? 1 : 0;
        servedCount += isOverloaded ? 0 : 1;
    }

    private void endPeriod(long nowNanos) {
        double seconds = (nowNanos - periodStartNanos) / NANOS_PER_SECOND;
        peakServedPerSecond =
                Math.max(servedCount / seconds, peakServedPerSecond * Math.exp(-seconds / MEMORY_SECONDS));
        if (!isLimited() && refusedCount / seconds > MAX_REFUSALS_PER_SECOND) {
            growth = 0;
            limitPerSecond = computeLimit(seconds);
            tokenCount = 0;
            refillNanos = nowNanos;
            exhaustedNanos = nowNanos;
        } else if (isLimited() && (nowNanos - exhaustedNanos) / NANOS_PER_SECOND > MEMORY_SECONDS) {
            limitPerSecond = 0;
        } else if (isLimited()) {
            boolean isNodeBehind = refusedCount > 0 || sentCount > servedCount * (1 + MIN_GROWTH);
            growth = isNodeBehind ? 0 : Math.max(MIN_GROWTH, Math.min(MAX_GROWTH, 2 * growth));
            limitPerSecond = computeLimit(seconds);
        }
        periodStartNanos = nowNanos;
        sentCount = 0;
        servedCount = 0;
        refusedCount = 0;
    }

    /** Further refusals show a backlog, as after a pause of the node, which must drain before anything is in time again. */
    private double computeLimit(double seconds) {
        double excessPerSecond = Math.max(0, refusedCount / seconds - MAX_REFUSALS_PER_SECOND);
        return Math.max(0, peakServedPerSecond * (1 + growth) - excessPerSecond / 2) + PROBE_PER_SECOND;
    }

    /** Takes the token for one route, if one is left from the last {@link #refillTokens}. */
    boolean takeToken() {
        isInRun = tokenCount >= (isInRun ? 1 : MIN_RUN_LENGTH);
        if (!isInRun) {
            exhaustedNanos = refillNanos;
            return false;
        }
        tokenCount--;
        sentCount++;
        return true;
    }

    /** Adds the tokens up to {@code nowNanos}, and returns the number beyond a burst, which it drops. */
    int refillTokens(long nowNanos) {
        double count = tokenCount + limitPerSecond * (nowNanos - refillNanos) / NANOS_PER_SECOND;
        refillNanos = nowNanos;
        tokenCount = Math.min(count, limitPerSecond * BURST_SECONDS);
        return (int) (count - tokenCount);
    }

    /** Returns how many deferred routes may be sent, without the share that probes for more capacity. The limit stays in force. */
    int takeSpareTokens(long nowNanos) {
        exhaustedNanos = nowNanos;
        return (int) (refillTokens(nowNanos) / (1 + growth));
    }
}
