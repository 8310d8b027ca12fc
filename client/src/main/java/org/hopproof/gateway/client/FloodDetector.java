package org.hopproof.gateway.client;

import java.util.ArrayList;
import java.util.List;

/** What the {@link SendWindow}s of one connection share. A period is a tick of the client. Not thread-safe. */
final class FloodDetector {
    /** 20,000 a second, which take the node under 2% of a core. */
    static final int MAX_REFUSAL_COUNT = 1_000;

    /** The part of the windows that does not follow the node's results. It is divided among the limited sessions. */
    static final int BASE_WINDOW = 2_048;

    private static final int MIN_BASE_WINDOW = 16;

    final List<SendWindow> limitedWindows = new ArrayList<>();
    private int periodTick;
    private int refusedCount;

    /** Returns whether the refusals of this period take a noticeable share of the node's time. */
    boolean recordRefusal(int tick) {
        refusedCount = tick == periodTick ? refusedCount + 1 : 1;
        periodTick = tick;
        return refusedCount > MAX_REFUSAL_COUNT;
    }

    void expireLimits(int tick) {
        limitedWindows.removeIf(window -> window.expireLimit(tick));
    }

    int getBaseWindow() {
        return Math.max(MIN_BASE_WINDOW, BASE_WINDOW / Math.max(1, limitedWindows.size()));
    }
}
