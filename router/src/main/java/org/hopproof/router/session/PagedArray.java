package org.hopproof.router.session;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An array of references that grows by one page at a time. A new page is in the collector's young generation, where a
 * store needs no memory fence, and growth copies no element. One thread writes; another may read an element whose index
 * was handed to it.
 */
public final class PagedArray<T> {
    private static final int PAGE_SHIFT = 9;
    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

    private volatile @Nullable Object[][] pages = new Object[1][];

    /** Returns null for an index that was never set. */
    @SuppressWarnings("unchecked")
    public @Nullable T get(int index) {
        @Nullable Object[][] directory = pages;
        @Nullable Object[] page = index >> PAGE_SHIFT < directory.length ? directory[index >> PAGE_SHIFT] : null;
        return page == null ? null : (T) page[index & PAGE_MASK];
    }

    public void set(int index, @Nullable T element) {
        int pageIndex = index >> PAGE_SHIFT;
        if (pageIndex >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex);
        }
        if (pages[pageIndex] == null) {
            pages[pageIndex] = new Object[1 << PAGE_SHIFT];
        }
        pages[pageIndex][index & PAGE_MASK] = element;
    }
}
