package org.hopproof.router.bgp;

/**
 * Counts the prefixes of one router that have only rejected routes. Past the limit all of them keep their routes, so
 * the outcome does not depend on the order of arrival and two nodes agree on it. Not thread-safe.
 */
final class UnroutedPrefixLimit {
    private int maxPrefixCount;
    private int prefixCount;
    private boolean isExceeded;

    UnroutedPrefixLimit(int maxPrefixCount) {
        this.maxPrefixCount = maxPrefixCount;
    }

    void setMaxPrefixCount(int newMaxPrefixCount) {
        if (newMaxPrefixCount != maxPrefixCount) {
            maxPrefixCount = newMaxPrefixCount;
            isExceeded = prefixCount > maxPrefixCount;
        }
    }

    /** Counts a prefix, and returns whether it may be left without a route. */
    boolean addPrefix() {
        return ++prefixCount <= maxPrefixCount && !isExceeded;
    }

    void removePrefix() {
        prefixCount--;
    }

    void clear() {
        prefixCount = 0;
        isExceeded = false;
    }

    /**
     * Returns whether {@link #isExceeded} has changed. It ends a tenth below the limit, so that one flapping prefix does
     * not make all the others flap.
     */
    boolean updateState() {
        boolean wasExceeded = isExceeded;
        isExceeded = prefixCount > (wasExceeded ? maxPrefixCount - maxPrefixCount / 10 : maxPrefixCount);
        return isExceeded != wasExceeded;
    }

    int getPrefixCount() {
        return prefixCount;
    }

    boolean isExceeded() {
        return isExceeded;
    }
}
