package org.hopproof.transport;

import org.hopproof.relay.link.Timing;

/**
 * A running median of the time that replies take beyond their round trip. It sets the admission window for all provers,
 * so a host cannot raise it by the number of its messages while others reply in time. Not thread-safe.
 */
final class QueueDelayEstimator {
    private float millis;

    /** The host of the last sample if that raised the median, and otherwise -1. */
    private int raisingHostIndex = -1;

    private int timelyHostIndex = -1;
    private int timelyMillis;

    int getMillis() {
        return (int) millis;
    }

    void addSample(int hostIndex, int delayMillis, int nowMillis) {
        float step = 0.25f + millis / 32;
        if (delayMillis <= millis) {
            millis = Math.max(0, millis - step);
            raisingHostIndex = -1;
            timelyHostIndex = hostIndex;
            timelyMillis = nowMillis;
            return;
        }
        boolean isOtherHostWithinDeadline = timelyHostIndex >= 0
                && timelyHostIndex != hostIndex
                && Integer.compareUnsigned(nowMillis - timelyMillis, Timing.TICK_MILLIS) < 0;
        if (hostIndex != raisingHostIndex || !isOtherHostWithinDeadline) {
            millis += step;
            raisingHostIndex = hostIndex;
        }
    }

    /** Follows a time without open questions. */
    void halveDelay() {
        millis /= 2;
    }
}
