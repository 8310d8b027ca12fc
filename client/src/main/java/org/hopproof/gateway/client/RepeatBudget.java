package org.hopproof.gateway.client;

/**
 * Limits what a session spends on its other hosts. It reads no clock. Not thread-safe.
 *
 * <p>It may repeat one request in {@link #REQUESTS_PER_REPETITION}, plus one burst for a host that stalls. The burst is what
 * the session has sent in the last 200 ms or so, and only unused tokens refill it.
 *
 * <p>Switches are limited as well, because each meets a cold cache.
 */
final class RepeatBudget {
    static final int REQUESTS_PER_REPETITION = 32;
    static final int MAX_TOKEN_COUNT = 32;

    /** Half of the burst's time, so that twice the recent count covers all requests at the start of a reset too. */
    private static final double DECAY_TICKS = 100.0 / FailoverScheduler.TICK_MILLIS;

    /** There and back. */
    private static final int MAX_SWITCH_COUNT = 2;

    private static final double TICKS_PER_SWITCH = 2_000.0 / FailoverScheduler.TICK_MILLIS;

    private double switchCount = MAX_SWITCH_COUNT;
    private double tokenCount = MAX_TOKEN_COUNT;
    private double recentCount;
    private double burstCount;
    private int lastTick;

    void recordRequest(int tick) {
        advanceTo(tick);
        recentCount++;
        tokenCount += 1.0 / REQUESTS_PER_REPETITION;
        if (tokenCount > MAX_TOKEN_COUNT) {
            burstCount = Math.max(0, burstCount - (tokenCount - MAX_TOKEN_COUNT));
            tokenCount = MAX_TOKEN_COUNT;
        }
    }

    boolean takeRepetition(int tick) {
        advanceTo(tick);
        if (tokenCount >= 1) {
            tokenCount--;
            return true;
        }
        boolean isInBurst = burstCount + 1 <= 2 * recentCount;
        burstCount += isInBurst ? 1 : 0;
        return isInBurst;
    }

    boolean takeSwitch(int tick) {
        advanceTo(tick);
        boolean isAllowed = switchCount >= 1;
        switchCount -= isAllowed ? 1 : 0;
        return isAllowed;
    }

    private void advanceTo(int tick) {
        if (tick != lastTick) {
            long elapsedTicks = Integer.toUnsignedLong(tick - lastTick);
            lastTick = tick;
            switchCount = Math.min(MAX_SWITCH_COUNT, switchCount + elapsedTicks / TICKS_PER_SWITCH);
            recentCount *= Math.exp(-elapsedTicks / DECAY_TICKS);
            // The few requests after a reset could not repay its burst, so that is forgiven once the rate has halved.
            burstCount = Math.min(burstCount, 4 * recentCount);
        }
    }
}
