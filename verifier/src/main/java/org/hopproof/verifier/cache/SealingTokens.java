package org.hopproof.verifier.cache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The two halves of a sealing token for each id of {@link LinkDetails}. A page exists only once it has a token. Not thread-safe. */
final class SealingTokens {
    private static final int PAGE_SHIFT = 6;
    private static final int PAGE_LENGTH = 2 << PAGE_SHIFT;

    private long[] @Nullable [] pages = new long[0][];
    private int pageCount;

    long getUsedBytes() {
        return (long) pageCount * PAGE_LENGTH * Long.BYTES;
    }

    long getHalf(int id, int half) {
        long[] page = findPage(id);
        return page == null ? 0 : page[(2 * id + half) % PAGE_LENGTH];
    }

    /** Returns whether this took memory. */
    boolean setToken(int id, long firstHalf, long secondHalf) {
        long[] page = findPage(id);
        boolean isNewPage = page == null && firstHalf != 0;
        if (isNewPage) {
            if (id >> PAGE_SHIFT >= pages.length) {
                pages = Arrays.copyOf(pages, 2 * (id >> PAGE_SHIFT) + 1);
            }
            page = new long[PAGE_LENGTH];
            pages[id >> PAGE_SHIFT] = page;
            pageCount++;
        }
        if (page != null) {
            page[2 * id % PAGE_LENGTH] = firstHalf;
            page[2 * id % PAGE_LENGTH + 1] = secondHalf;
        }
        return isNewPage;
    }

    private long @Nullable [] findPage(int id) {
        return id >> PAGE_SHIFT < pages.length ? pages[id >> PAGE_SHIFT] : null;
    }
}
