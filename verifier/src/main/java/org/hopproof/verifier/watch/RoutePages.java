package org.hopproof.verifier.watch;

import java.util.Arrays;

/** Records of a fixed number of ints, in pages that are allocated one by one. A new record is zero. Not thread-safe. */
final class RoutePages {
    static final int PAGE_SHIFT = 7;
    static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    /** The header of an array, and the reference to it. */
    private static final int PAGE_OVERHEAD_BYTES = 24;

    final int stride;
    private int[][] pages = {};
    private int pageCount;

    RoutePages(int stride) {
        this.stride = stride;
    }

    /** Returns the number of records in the allocated pages. */
    int getCapacity() {
        return pageCount << PAGE_SHIFT;
    }

    /** Returns an index that no allocated page reaches. */
    int getEndIndex() {
        return pages.length << PAGE_SHIFT;
    }

    long getByteCount() {
        return (long) pageCount * (PAGE_SIZE * stride * Integer.BYTES + PAGE_OVERHEAD_BYTES);
    }

    boolean hasPage(long index) {
        return index >>> PAGE_SHIFT < pages.length && pages[(int) index >> PAGE_SHIFT] != null;
    }

    void addPage(int index) {
        int pageIndex = index >> PAGE_SHIFT;
        if (pageIndex >= pages.length) {
            pages = Arrays.copyOf(pages, pageIndex + pageIndex / 2 + 1);
        }
        pages[pageIndex] = new int[stride << PAGE_SHIFT];
        pageCount++;
    }

    void removePage(int index) {
        pages[index >> PAGE_SHIFT] = null;
        pageCount--;
    }

    int[] getPage(int index) {
        return pages[index >> PAGE_SHIFT];
    }

    int getOffset(int index) {
        return (index & PAGE_SIZE - 1) * stride;
    }
}
