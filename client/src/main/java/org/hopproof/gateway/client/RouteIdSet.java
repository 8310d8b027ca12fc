package org.hopproof.gateway.client;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** A set of route ids in words of 64, so that consecutive ids take under a byte each. Not thread-safe. */
final class RouteIdSet {
    private static final int WORD_SHIFT = 6;

    /** No word is 0. */
    private final Long2LongLinkedOpenHashMap words = new Long2LongLinkedOpenHashMap(0);

    boolean isEmpty() {
        return words.isEmpty();
    }

    boolean contains(long routeId) {
        return (words.get(routeId >>> WORD_SHIFT) >>> routeId & 1) != 0;
    }

    /** Returns whether the set has changed. */
    boolean setMembership(long routeId, boolean isMember) {
        long key = routeId >>> WORD_SHIFT;
        long oldWord = words.isEmpty() ? 0 : words.get(key);
        long word = isMember ? oldWord | 1L << routeId : oldWord & ~(1L << routeId);
        if (word == oldWord) {
            return false;
        }
        if (word == 0) {
            words.remove(key);
        } else {
            words.put(key, word);
        }
        return true;
    }

    /** Removes and returns an id. The set must not be empty. */
    long pollRouteId() {
        long key = words.firstLongKey();
        long routeId = key << WORD_SHIFT | Long.numberOfTrailingZeros(words.get(key));
        setMembership(routeId, false);
        return routeId;
    }
}
