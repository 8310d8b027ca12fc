package org.hopproof.gateway.client;

import java.util.ArrayList;
import java.util.List;

/** What the {@link SendWindow}s of one connection share. A period is a tick of the client. Not thread-safe. */
final class FloodDetector {
    /** 20,000 a second, which take the node under 2% of a core. */
    static final int MAX_REFUSAL_COUNT = 1_000;

    /**
     * The part of the windows that does not follow the node's results, for all limited sessions together. Each refusal takes one
     * from it, because the node may have many such connections.
     */
    private static final int MAX_BASE_WINDOW = 2_048;

    private static final int MIN_BASE_WINDOW = 256;
    private static final int BASE_WINDOW_STEP = 128;
    private static final int MIN_SESSION_WINDOW = 16;

    /** Longer than the interval of heartbeats. */
    private static final int SHORTAGE_TICKS = 5;

    final List<SendWindow> limitedWindows = new ArrayList<>();
    private int baseWindow = MAX_BASE_WINDOW;
    private int refusedCount;
    private int remainingShortTicks;

    /** Returns whether the refusals of this period take a noticeable share of the node's time. */
    boolean recordRefusal() {
        baseWindow = Math.max(MIN_BASE_WINDOW, baseWindow - 1);
        return ++refusedCount > MAX_REFUSAL_COUNT;
    }

    /** Records that a new route has exceeded its window, or that the host says that it refuses. */
    void recordShortage() {
        remainingShortTicks = SHORTAGE_TICKS;
    }

    /** Returns whether new routes need all of the host's time. */
    boolean isShort() {
        return remainingShortTicks > 0;
    }

    void beginPeriod(int tick) {
        remainingShortTicks = Math.max(0, remainingShortTicks - 1);
        refusedCount = 0;
        baseWindow = Math.min(MAX_BASE_WINDOW, baseWindow + BASE_WINDOW_STEP);
        limitedWindows.removeIf(window -> window.expireLimit(tick));
    }

    /** Returns one session's share. */
    int getBaseWindow() {
        return Math.max(MIN_SESSION_WINDOW, baseWindow / Math.max(1, limitedWindows.size()));
    }
}
