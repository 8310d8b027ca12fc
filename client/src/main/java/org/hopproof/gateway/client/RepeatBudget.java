package org.hopproof.gateway.client;

/**
 * Limits a session's repeated requests to one in {@link #REQUESTS_PER_REPETITION}, plus one burst for a host that stalls. The
 * burst is what the session has sent in the last 200 ms or so, and only unused tokens refill it. So a lasting overload gets it
 * once. It reads no clock. Not thread-safe.
 */
final class RepeatBudget {
    static final int REQUESTS_PER_REPETITION = 32;
    static final int MAX_TOKEN_COUNT = 32;

    /** Half of the burst's time, so that twice the recent count covers all requests at the start of a reset too. */
    private static final double DECAY_TICKS = 100.0 / FailoverScheduler.TICK_MILLIS;

    private static final int SUSPENSION_TICKS = 1_000 / FailoverScheduler.TICK_MILLIS;

    private double tokenCount = MAX_TOKEN_COUNT;
    private double recentCount;
    private double burstCount;
    private long remainingSuspensionTicks;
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
        boolean isInBurst = remainingSuspensionTicks == 0 && burstCount + 1 <= 2 * recentCount;
        burstCount += isInBurst ? 1 : 0;
        return isInBurst;
    }

    /** Call it when the other host is overloaded too. */
    void suspendBurst() {
        remainingSuspensionTicks = SUSPENSION_TICKS;
    }

    private void advanceTo(int tick) {
        if (tick != lastTick) {
            long elapsedTicks = Integer.toUnsignedLong(tick - lastTick);
            lastTick = tick;
            remainingSuspensionTicks = Math.max(0, remainingSuspensionTicks - elapsedTicks);
            recentCount *= Math.exp(-elapsedTicks / DECAY_TICKS);
            // The few requests after a reset could not repay its burst, so that is forgiven once the rate has halved.
            burstCount = Math.min(burstCount, 4 * recentCount);
        }
    }
}
