package org.hopproof.gateway.client;

/**
 * Limits what a session spends on its other hosts. It reads no clock. Not thread-safe.
 *
 * <p>It may repeat one request in {@link #REQUESTS_PER_REPETITION}, plus one burst for a host that stalls. The burst is what
 * the session has sent in the last 200 ms or so, and only unused tokens refill it. While the other host is slow too, the
 * budget is suspended, except for a few probes.
 *
 * <p>Switches are limited as well, because each meets a cold cache. An overloaded host answers a small session promptly, so a
 * large one would otherwise switch back and forth.
 */
final class RepeatBudget {
    static final int REQUESTS_PER_REPETITION = 32;
    static final int MAX_TOKEN_COUNT = 32;

    /** Half of the burst's time, so that twice the recent count covers all requests at the start of a reset too. */
    private static final double DECAY_TICKS = 100.0 / FailoverScheduler.TICK_MILLIS;

    private static final int SUSPENSION_TICKS = 1_000 / FailoverScheduler.TICK_MILLIS;

    /** The tokens that a repetition takes during a suspension. */
    private static final int PROBE_COST = 8;

    /** A slow repetition outweighs this many prompt results, so that the few requests of a failed prover suspend nothing. */
    private static final int SLOW_SCORE = 8;

    private static final int SUSPENSION_SCORE = 16 * SLOW_SCORE;

    /** There and back. */
    private static final int MAX_SWITCH_COUNT = 2;

    private static final double TICKS_PER_SWITCH = 2_000.0 / FailoverScheduler.TICK_MILLIS;

    private double switchCount = MAX_SWITCH_COUNT;
    private int slowScore;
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

    boolean takeRepetition(int tick, boolean ignoresSuspension) {
        advanceTo(tick);
        boolean isProbe = isSuspended() && !ignoresSuspension;
        int cost = isProbe ? PROBE_COST : 1;
        if (tokenCount >= cost) {
            tokenCount -= cost;
            return true;
        }
        boolean isInBurst = !isProbe && burstCount + 1 <= 2 * recentCount;
        burstCount += isInBurst ? 1 : 0;
        return isInBurst;
    }

    boolean takeSwitch(int tick) {
        advanceTo(tick);
        boolean isAllowed = switchCount >= 1;
        switchCount -= isAllowed ? 1 : 0;
        return isAllowed;
    }

    void recordPromptResult() {
        slowScore = Math.max(0, slowScore - 1);
    }

    /** Records a repetition that has become overdue itself. */
    void recordSlowRepetition() {
        slowScore = Math.min(SUSPENSION_SCORE, slowScore + SLOW_SCORE);
        if (slowScore == SUSPENSION_SCORE) {
            remainingSuspensionTicks = SUSPENSION_TICKS;
        }
    }

    /** The refusal of a repetition starts a suspension, and any other prolongs one. */
    void recordRefusal(boolean isRepetition) {
        if (isRepetition || isSuspended()) {
            remainingSuspensionTicks = SUSPENSION_TICKS;
        }
    }

    private boolean isSuspended() {
        return remainingSuspensionTicks > 0;
    }

    private void advanceTo(int tick) {
        if (tick != lastTick) {
            long elapsedTicks = Integer.toUnsignedLong(tick - lastTick);
            lastTick = tick;
            remainingSuspensionTicks = Math.max(0, remainingSuspensionTicks - elapsedTicks);
            switchCount = Math.min(MAX_SWITCH_COUNT, switchCount + elapsedTicks / TICKS_PER_SWITCH);
            recentCount *= Math.exp(-elapsedTicks / DECAY_TICKS);
            // The few requests after a reset could not repay its burst, so that is forgiven once the rate has halved.
            burstCount = Math.min(burstCount, 4 * recentCount);
        }
    }
}
