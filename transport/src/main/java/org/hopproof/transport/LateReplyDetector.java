package org.hopproof.transport;

import org.hopproof.relay.link.Timing;

/**
 * Whether most replies of one host have been late for a second. The admission window drains an event loop's own queue
 * sooner, so narrowing it further would only hold back the questions to other hosts. Not thread-safe.
 */
final class LateReplyDetector {
    /** From this delay beyond the round trip on, the verifier's admission window falls to its minimum. */
    static final int LATE_DELAY_MILLIS = 85;

    /** The most timely replies that a host needs to count as timely again. */
    private static final int MAX_EXCESS_COUNT = 16;

    /** The late replies less the timely ones since {@link #firstLateMillis}. */
    private int excessCount;

    private int firstLateMillis;
    private int lastLateMillis;

    void addSample(int delayMillis, int nowMillis) {
        if (delayMillis < LATE_DELAY_MILLIS) {
            excessCount = Math.max(0, excessCount - 1);
            return;
        }
        if (!hasRecentExcess(nowMillis)) {
            excessCount = 0;
            firstLateMillis = nowMillis;
        }
        excessCount = Math.min(MAX_EXCESS_COUNT, excessCount + 1);
        lastLateMillis = nowMillis;
    }

    boolean isPersistent(int nowMillis) {
        return hasRecentExcess(nowMillis) && lastLateMillis - firstLateMillis >= Timing.REPLY_TIMEOUT_MILLIS;
    }

    /** The absolute value, because the start of a pass precedes its samples. */
    private boolean hasRecentExcess(int nowMillis) {
        return excessCount > 0 && Math.abs(nowMillis - lastLateMillis) <= Timing.REPLY_TIMEOUT_MILLIS;
    }
}
