package org.hopproof.node.transport;

import java.util.concurrent.ThreadLocalRandom;

/**
 * When a link may start its next connection attempt. Not thread-safe.
 *
 * <p>The delay of a background attempt doubles with each failure, up to a limit that grows with the federation, so
 * that all hosts together retry one that is down at a bounded rate. A small federation never backs off.
 */
final class ConnectBackoff {
    static final int BASE_DELAY_MILLIS = 1_000;
    static final int MAX_DELAY_MILLIS_PER_HOST = 20;

    private boolean hasAttempted;
    private int attemptMillis;
    private int nominalDelayMillis;
    private int delayMillis;

    /** Records an attempt, which counts as failed until {@link #reset}. */
    void recordAttempt(int nowMillis, int hostCount) {
        hasAttempted = true;
        attemptMillis = nowMillis;
        setDelay(Math.max(BASE_DELAY_MILLIS, Math.min(2 * nominalDelayMillis, MAX_DELAY_MILLIS_PER_HOST * hostCount)));
    }

    /** Returns to the base delay, on evidence that the host is up. */
    void reset() {
        if (nominalDelayMillis > BASE_DELAY_MILLIS) {
            setDelay(BASE_DELAY_MILLIS);
        }
    }

    boolean isBackgroundAttemptDue(int nowMillis) {
        return hasElapsed(delayMillis, nowMillis);
    }

    /** Returns whether only the backoff has kept the link from trying again, so that the host's state is unknown. */
    boolean isAttemptPostponed(int nowMillis) {
        return nominalDelayMillis > BASE_DELAY_MILLIS && hasElapsed(BASE_DELAY_MILLIS, nowMillis);
    }

    /** Returns whether no attempt has started in the last {@code millis}. */
    boolean hasElapsed(int millis, int nowMillis) {
        return !hasAttempted || nowMillis - attemptMillis >= millis;
    }

    private void setDelay(int nominalMillis) {
        nominalDelayMillis = nominalMillis;
        delayMillis = ThreadLocalRandom.current().nextInt(nominalMillis / 2, nominalMillis);
    }
}
