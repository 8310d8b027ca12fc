package org.hopproof.gateway.client;

/*
 *             a refusal while the connection has too many
 *   UNLIMITED ------------------------------------------------------------------> LIMITED
 *             <---- for a second, no route has exceeded the window or waited ------------------
 *
 * A refusal costs a node nearly half as much as a verdict from its cache, so a session that sends three times the capacity
 * would get little else. The window is what the node serves in a span of time. Its queue then stays within that span, and a
 * node that pauses gets nothing more. The span begins below the 30 ms that a node queues for a session that it has had to refuse,
 * and grows while nothing is refused, because a verdict may take longer than that.
 */
/** The number of one session's announcements that may be unanswered. A period is a tick of the client. Not thread-safe. */
final class SendWindow {
    /** Consecutive routes share their paths and their pages at the node, so every third route would cost it far more than a third. */
    private static final int MAX_RUN_LENGTH = 512;

    /** The limits of the span, in periods, and its growth in a period without refusals. */
    private static final double MIN_SPAN = 0.4;

    private static final double MAX_SPAN = 1.2;
    private static final double SPAN_STEP = 0.05;

    /** A deferred route is late already, so it gets under 1% of a host that has no time for all new ones. */
    private static final int SERVED_PER_TRICKLE = 128;

    private static final int QUIET_TICKS = 20;

    private final FloodDetector detector;
    private int pendingCount;
    private int periodTick;
    private int servedCount;
    private int refusedCount;

    private int previousServedCount;
    private int trickleCount;
    private double span = MIN_SPAN;
    private boolean isLimited;
    private boolean isInRun;
    private int lastFullTick;

    SendWindow(FloodDetector detector) {
        this.detector = detector;
    }

    boolean isLimited() {
        return isLimited;
    }

    void recordAnnouncement() {
        pendingCount++;
    }

    void recordResult(boolean isOverloaded, int tick) {
        advanceTo(tick);
        pendingCount--;
        if (!isOverloaded) {
            servedCount++;
            return;
        }
        refusedCount++;
        if (detector.recordRefusal()) {
            if (!isLimited) {
                detector.limitedWindows.add(this);
            }
            isLimited = true;
            lastFullTick = tick;
        }
    }

    /** Ends the limit after a quiet second. Returns whether it has ended. */
    boolean expireLimit(int tick) {
        isLimited = tick - lastFullTick <= QUIET_TICKS;
        return !isLimited;
    }

    private void advanceTo(int tick) {
        if (tick != periodTick) {
            previousServedCount = tick - periodTick == 1 ? servedCount : 0;
            span = refusedCount > 0 ? MIN_SPAN : Math.min(MAX_SPAN, span + SPAN_STEP);
            periodTick = tick;
            trickleCount = 1 + previousServedCount / SERVED_PER_TRICKLE;
            servedCount = 0;
            refusedCount = 0;
        }
    }

    /** Returns whether a new route fits the window. Refusals narrow it, or they would make room for more of their kind. */
    boolean admitRoute(int tick) {
        advanceTo(tick);
        int window = detector.getBaseWindow() + (int) (span * Math.max(previousServedCount, servedCount));
        isInRun = window - refusedCount - pendingCount >= (isInRun ? 1 : getRunLength(window));
        if (!isInRun) {
            lastFullTick = tick;
            detector.recordShortage();
        }
        return isInRun;
    }

    /** Returns how many deferred routes may be sent. They get only the base window, and so leave the node's queue short. The limit stays in force. */
    int takeSpareCount(int tick) {
        advanceTo(tick);
        lastFullTick = tick;
        int window = detector.getBaseWindow();
        int count = window - refusedCount - pendingCount;
        if (detector.isShort()) {
            count = trickleCount;
            trickleCount = 0;
            return count;
        }
        return count >= getRunLength(window) ? count : 0;
    }

    private static int getRunLength(int window) {
        return Math.min(MAX_RUN_LENGTH, window / 4);
    }
}
