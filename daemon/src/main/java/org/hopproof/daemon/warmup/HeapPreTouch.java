package org.hopproof.daemon.warmup;

import java.util.ArrayList;
import java.util.List;

/**
 * Grows the heap and faults its pages in before a mass reset needs them. Otherwise the page faults fall into the
 * collector's pauses. {@code AlwaysPreTouch} would move a whole later expansion there. See journal/jit-warm-up.md.
 */
final class HeapPreTouch {
    /** With 40,000 networks, the young generations and the tables of 20,000,000 routes. */
    private static final long BYTES_PER_NETWORK = 320 * 1024;

    /** With its header, such an array fills whole heap regions. */
    private static final int CHUNK_BYTES = (8 << 20) - 64;

    private static final double MAX_HEAP_SHARE = 0.6;

    private HeapPreTouch() {}

    /** Leaves garbage that the next collection frees. */
    static void touchPages(int networkCount) {
        Runtime runtime = Runtime.getRuntime();
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        long byteCount =
                Math.min(BYTES_PER_NETWORK * networkCount, (long) (MAX_HEAP_SHARE * runtime.maxMemory()) - usedBytes);
        List<byte[]> chunks = new ArrayList<>();
        while (chunks.size() < byteCount / CHUNK_BYTES) {
            chunks.add(new byte[CHUNK_BYTES]);
        }
    }
}
