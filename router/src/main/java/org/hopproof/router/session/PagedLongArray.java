package org.hopproof.router.session;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * An unbounded array of longs, all initially 0. A page is allocated by its first other value, so growth copies no table and
 * a rarely used array takes little memory. One thread writes; another may call {@link #getShared} for an index that was
 * handed to it.
 */
final class PagedLongArray {
    /** The first elements have small pages, so that thousands of small arrays waste little. */
    private static final int SMALL_PAGE_SHIFT = 8;

    /** The others have large ones, because the bounds check of each page costs a cache line. */
    private static final int LARGE_PAGE_SHIFT = 11;

    private static final int SMALL_PAGE_LIMIT = 1 << 14;
    private static final int LARGE_PAGE_BIAS =
            (SMALL_PAGE_LIMIT >>> SMALL_PAGE_SHIFT) - (SMALL_PAGE_LIMIT >>> LARGE_PAGE_SHIFT);
    private static final int MIN_PAGE_LENGTH = 8;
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
        int offset = index & getOffsetMask(index);
        return offset < page.length ? page[offset] : 0;
    }

    void set(int index, long value) {
        long[] page = getPage(pages, index);
        int offset = index & getOffsetMask(index);
        if (offset < page.length) {
            page[offset] = value;
        } else if (value != 0) {
            allocatePage(index)[offset] = value;
        }
    }

    private static int getPageIndex(int index) {
        return index < SMALL_PAGE_LIMIT ? index >>> SMALL_PAGE_SHIFT : (index >>> LARGE_PAGE_SHIFT) + LARGE_PAGE_BIAS;
    }

    private static int getOffsetMask(int index) {
        return index < SMALL_PAGE_LIMIT ? (1 << SMALL_PAGE_SHIFT) - 1 : (1 << LARGE_PAGE_SHIFT) - 1;
    }

    private static long[] getPage(long[][] directory, int index) {
        int pageIndex = getPageIndex(index);
        return pageIndex < directory.length ? directory[pageIndex] : EMPTY_PAGE;
    }

    /** Only the first page grows. Its copy is published with a new directory, since another thread may be reading. */
    private long[] allocatePage(int index) {
        int pageIndex = getPageIndex(index);
        long[] oldPage = getPage(pages, index);
        long[] page = Arrays.copyOf(
                oldPage,
                pageIndex == 0 ? 2 * Integer.highestOneBit(index | (MIN_PAGE_LENGTH - 1)) : getOffsetMask(index) + 1);
        long[][] directory = pages;
        int oldCount = directory.length;
        if (pageIndex == 0 || pageIndex >= oldCount) {
            directory = Arrays.copyOf(directory, Math.max(oldCount, 2 * pageIndex));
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
