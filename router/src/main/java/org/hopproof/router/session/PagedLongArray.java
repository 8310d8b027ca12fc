package org.hopproof.router.session;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * An unbounded array of longs, all initially 0. A page is allocated by its first other value, so growth copies no table and
 * a rarely used array takes little memory. One thread writes; another may call {@link #getShared} for an index that was
 * handed to it.
 */
final class PagedLongArray {
    private static final int PAGE_SHIFT = 11;
    private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;
    private static final int MIN_PAGE_LENGTH = 8;

    /** So many first pages grow in steps, so that thousands of small arrays waste little. */
    private static final int GROWING_PAGE_COUNT = 8;

    private static final int MAX_GROWTH_STEP = 256;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final long[] EMPTY_PAGE = {};

    private final LongConsumer memoryCounter;
    private long[][] pages = {EMPTY_PAGE};

    /** The same for other threads. The compiler could not merge the writer's reads of a volatile field. */
    private volatile long[][] sharedPages = pages;

    /** {@code memoryCounter} gets the number of bytes by which the array grows. */
    PagedLongArray(LongConsumer memoryCounter) {
        this.memoryCounter = memoryCounter;
    }

    long get(int index) {
        return getElement(pages, index);
    }

    long getShared(int index) {
        return getElement(sharedPages, index);
    }

    private static long getElement(long[][] directory, int index) {
        long[] page = getPage(directory, index);
        int offset = index & (PAGE_LENGTH - 1);
        return offset < page.length ? page[offset] : 0;
    }

    void set(int index, long value) {
        long[] page = getPage(pages, index);
        int offset = index & (PAGE_LENGTH - 1);
        if (offset < page.length) {
            page[offset] = value;
        } else if (value != 0) {
            allocatePage(index)[offset] = value;
        }
    }

    private static long[] getPage(long[][] directory, int index) {
        return index >>> PAGE_SHIFT < directory.length ? directory[index >>> PAGE_SHIFT] : EMPTY_PAGE;
    }

    /** The copy of a page is published with a new directory, since another thread may be reading. */
    private long[] allocatePage(int index) {
        int pageIndex = index >>> PAGE_SHIFT;
        long[] oldPage = getPage(pages, index);
        int neededLength = (index & (PAGE_LENGTH - 1)) + Math.min(MAX_GROWTH_STEP, Math.max(MIN_PAGE_LENGTH, index));
        long[] page = Arrays.copyOf(
                oldPage, pageIndex < GROWING_PAGE_COUNT ? Math.min(PAGE_LENGTH, neededLength) : PAGE_LENGTH);
        long[][] directory = pages;
        int oldCount = directory.length;
        if (oldPage.length > 0 || pageIndex >= oldCount) {
            directory = Arrays.copyOf(directory, pageIndex < oldCount ? oldCount : 2 * pageIndex);
            Arrays.fill(directory, oldCount, directory.length, EMPTY_PAGE);
        }
        directory[pageIndex] = page;
        pages = directory;
        sharedPages = directory;
        memoryCounter.accept((long) Long.BYTES * (page.length - oldPage.length)
                + (oldPage.length == 0 ? ARRAY_HEADER_BYTES : 0)
                + (long) Integer.BYTES * (directory.length - oldCount));
        return page;
    }
}
