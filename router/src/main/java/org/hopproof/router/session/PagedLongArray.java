package org.hopproof.router.session;

import java.util.Arrays;

/**
 * An array of longs in pages, so that growth neither copies a table nor needs its memory twice. The first page starts
 * small. One thread writes; another may read an element whose index was handed to it.
 */
final class PagedLongArray {
    private static final int PAGE_SHIFT = 13;
    private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

    private volatile long[][] pages = {{}};

    long get(int index) {
        return pages[index >> PAGE_SHIFT][index & (PAGE_LENGTH - 1)];
    }

    void set(int index, long value) {
        pages[index >> PAGE_SHIFT][index & (PAGE_LENGTH - 1)] = value;
    }

    /** {@code length} must not be less than in the last call. */
    void growTo(int length) {
        long[][] grown = Arrays.copyOf(pages, (length + PAGE_LENGTH - 1) >> PAGE_SHIFT);
        if (grown[0].length < PAGE_LENGTH) {
            grown[0] = Arrays.copyOf(grown[0], Math.min(length, PAGE_LENGTH));
        }
        for (int page = pages.length; page < grown.length; page++) {
            grown[page] = new long[PAGE_LENGTH];
        }
        pages = grown;
    }
}
