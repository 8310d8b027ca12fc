package org.hopproof.leaks;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Indices of {@link RouteRecords} in the order of their distinct keys, with no object for a route. Not thread-safe. */
final class SortedRoutes {
    /*
     * A list of sorted blocks, none of them empty. An entry has the first 31 bits of its key above its index, so a
     * search reads a record only where those are equal.
     */
    private static final int MAX_BLOCK_SIZE = 512;
    private static final int ABSENT = -1;

    final RouteRecords records;
    private final List<LongArrayList> blocks = new ArrayList<>(0);

    /** The last entry of each block. */
    private final LongArrayList lastEntries = new LongArrayList(0);

    private int size;

    SortedRoutes(RouteRecords records) {
        this.records = records;
    }

    int getSize() {
        return size;
    }

    /** Returns whether no other route has the prefix of {@code key}. */
    boolean addRoute(RouteKey key, int index) {
        if (blocks.isEmpty()) {
            blocks.add(new LongArrayList(1));
            lastEntries.add(packEntry(key, index));
        }
        int blockIndex = size++ == 0 ? 0 : Math.min(findPosition(lastEntries, key), blocks.size() - 1);
        LongArrayList block = blocks.get(blockIndex);
        int position = findPosition(block, key);
        block.add(position, packEntry(key, index));
        boolean isOnlyRoute = isOnlyRoute(key, blockIndex, position);
        lastEntries.set(blockIndex, block.topLong());
        if (block.size() == MAX_BLOCK_SIZE) {
            // Loading the class of a sublist would discard the compiled code of every user of these lists.
            blocks.add(blockIndex + 1, new LongArrayList(block.elements(), MAX_BLOCK_SIZE / 2, MAX_BLOCK_SIZE / 2));
            block.size(MAX_BLOCK_SIZE / 2);
            lastEntries.add(blockIndex, block.topLong());
        }
        return isOnlyRoute;
    }

    /**
     * Returns whether no other route has the prefix of {@code key}. Its record must be in this set, and must not have been
     * removed from {@link #records} yet.
     */
    boolean removeRoute(RouteKey key) {
        int blockIndex = findPosition(lastEntries, key);
        LongArrayList block = blocks.get(blockIndex);
        int position = findPosition(block, key);
        boolean isOnlyRoute = isOnlyRoute(key, blockIndex, position);
        block.removeLong(position);
        size--;
        if (block.isEmpty()) {
            blocks.remove(blockIndex);
            lastEntries.removeLong(blockIndex);
        } else {
            lastEntries.set(blockIndex, block.topLong());
            if (block.elements().length > 3 * block.size()) {
                block.trim();
            }
        }
        return isOnlyRoute;
    }

    /** Returns whether neither entry beside that of {@code key}, at {@code position} of its block, has its prefix. */
    private boolean isOnlyRoute(RouteKey key, int blockIndex, int position) {
        LongArrayList block = blocks.get(blockIndex);
        boolean hasEarlierRoute = position > 0
                ? hasPrefix(block.getLong(position - 1), key)
                : blockIndex > 0 && hasPrefix(lastEntries.getLong(blockIndex - 1), key);
        boolean hasLaterRoute = position + 1 < block.size()
                ? hasPrefix(block.getLong(position + 1), key)
                : blockIndex + 1 < blocks.size()
                        && hasPrefix(blocks.get(blockIndex + 1).getLong(0), key);
        return !hasEarlierRoute && !hasLaterRoute;
    }

    private boolean hasPrefix(long entry, RouteKey key) {
        return (int) (entry >>> Integer.SIZE) == getFirstBits(key)
                && records.getKey((int) entry).prefix().equals(key.prefix());
    }

    /** Returns whether the first route that is of {@code prefix} or follows it exists and satisfies {@code test}. */
    boolean testFirstPrefix(Prefix prefix, Predicate<Prefix> test) {
        int index = findRoute(RouteKey.createLowerBound(prefix), ignored -> true);
        return index != ABSENT && test.test(records.getKey(index).prefix());
    }

    /** Returns the first index, from {@code firstKey} on, that satisfies {@code test}, or -1. */
    int findRoute(RouteKey firstKey, IntPredicate test) {
        int firstBlockIndex = findPosition(lastEntries, firstKey);
        for (int blockIndex = firstBlockIndex; blockIndex < blocks.size(); blockIndex++) {
            LongArrayList block = blocks.get(blockIndex);
            int position = blockIndex == firstBlockIndex ? findPosition(block, firstKey) : 0;
            for (; position < block.size(); position++) {
                if (test.test((int) block.getLong(position))) {
                    return (int) block.getLong(position);
                }
            }
        }
        return ABSENT;
    }

    /** Returns the position of the first entry that is not less than {@code key}, or the list's size. */
    private int findPosition(LongArrayList entries, RouteKey key) {
        int keyBits = getFirstBits(key);
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            long entry = entries.getLong(middle);
            int entryBits = (int) (entry >>> Integer.SIZE);
            if (entryBits == keyBits ? records.getKey((int) entry).compareTo(key) < 0 : entryBits < keyBits) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static long packEntry(RouteKey key, int index) {
        return (long) getFirstBits(key) << Integer.SIZE | index;
    }

    /** Half the IP version (2 bits), and 29 bits of the address. */
    private static int getFirstBits(RouteKey key) {
        return (key.prefix().ipVersion() / 2) << 29 | (int) (key.prefix().high() >>> 35);
    }
}
