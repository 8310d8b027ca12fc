package org.hopproof.transport;

import java.util.List;

/** How long one event loop's replies take beyond their round trips, and its limit for hosts that stay late. Not thread-safe. */
final class ReplyDelays {
    /** The most unanswered questions to all hosts together whose {@link LateReplyDetector} is persistent. */
    static final int LATE_WINDOW_SIZE = 256;

    /** A longer delay exceeds every deadline, and the estimate would only take longer to return from it. */
    private static final int MAX_ADMISSION_DELAY_MILLIS = 200;

    private final QueueDelayEstimator queueDelay = new QueueDelayEstimator();

    /** Like {@link #queueDelay}, without the persistently late hosts. */
    private final QueueDelayEstimator admissionDelay = new QueueDelayEstimator();

    /** The attempts at persistently late hosts at the last timer, and those that have begun since. */
    private int lateAttemptCount;

    /** The hosts of those attempts. */
    private int lateHostCount;

    /** Returns the delay of the hosts that are not persistently late. */
    int getAdmissionMillis() {
        return admissionDelay.getMillis();
    }

    /**
     * Returns whether {@code delayMillis} speaks against its route. While most replies are as late, the relays are
     * congested, and probes and detours would add to their load.
     */
    boolean isOutlier(int delayMillis) {
        return delayMillis >= 2 * admissionDelay.getMillis();
    }

    /** The delay of late hosts must not postpone the retries and the failover of the others. */
    int getExpectedMillis(Destination destination, int nowMillis) {
        return (destination.lateReplyDetector.isPersistent(nowMillis) ? queueDelay : admissionDelay).getMillis();
    }

    /** A host below its equal share may exceed {@link #LATE_WINDOW_SIZE}, until the attempts of the others have ended. */
    boolean isAtLateLimit(Destination destination, int nowMillis) {
        if (lateAttemptCount < LATE_WINDOW_SIZE || !destination.lateReplyDetector.isPersistent(nowMillis)) {
            return false;
        }
        int hostCount = Math.max(1, lateHostCount + (destination.isActive ? 0 : 1));
        return destination.attempts.getSize() >= LATE_WINDOW_SIZE / hostCount;
    }

    /** Precedes a further attempt at {@code destination}. */
    void countAttempt(Destination destination, int nowMillis) {
        if (destination.lateReplyDetector.isPersistent(nowMillis)) {
            lateAttemptCount++;
            lateHostCount += destination.isActive ? 0 : 1;
        }
    }

    void addDelaySample(Destination destination, int delayMillis, int nowMillis) {
        queueDelay.addSample(destination.hostIndex, delayMillis, nowMillis);
        destination.lateReplyDetector.addSample(delayMillis, nowMillis);
        if (!destination.lateReplyDetector.isPersistent(nowMillis)) {
            admissionDelay.addSample(
                    destination.hostIndex, Math.min(delayMillis, MAX_ADMISSION_DELAY_MILLIS), nowMillis);
        }
    }

    /** Follows each expiry of the timer. {@code active} are the destinations that have attempts. */
    void updateCounts(List<Destination> active, int nowMillis) {
        if (active.isEmpty()) {
            queueDelay.halveDelay();
        }
        lateAttemptCount = 0;
        lateHostCount = 0;
        for (int index = 0; index < active.size(); index++) {
            boolean isLate = active.get(index).lateReplyDetector.isPersistent(nowMillis);
            lateAttemptCount += isLate ? active.get(index).attempts.getSize() : 0;
            lateHostCount += isLate ? 1 : 0;
        }
        if (lateHostCount == active.size()) {
            admissionDelay.halveDelay();
        }
    }
}
