package org.hopproof.verifier;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.verifier.WatchedTable.BlockedHop;

/**
 * The refused questions that keep possible leaks among one network's watched routes unproven. An entry expires, and the
 * next retry of its route adds it again. Thread-safe.
 */
final class BlockedHops {
    private static final int MAX_COUNT = 1_000;

    /** Shorter than the window of the alert, so that a lasting refusal keeps it firing. */
    private static final int LIFETIME_MILLIS = 600_000;

    /** Oldest first. */
    private final Map<BlockedHop, Long> expiryMillisByHop = new LinkedHashMap<>();

    /** Returns whether the hop was not listed. {@code nowMillis} is monotonic. */
    synchronized boolean addHop(int prover, int subject, long nowMillis) {
        removeExpired(nowMillis);
        boolean isNew =
                expiryMillisByHop.putIfAbsent(new BlockedHop(prover, subject), nowMillis + LIFETIME_MILLIS) == null;
        removeExpired(nowMillis);
        return isNew;
    }

    synchronized List<BlockedHop> listHops(long nowMillis) {
        removeExpired(nowMillis);
        return List.copyOf(expiryMillisByHop.keySet());
    }

    /** Also removes the oldest entries past the limit. */
    private void removeExpired(long nowMillis) {
        Iterator<Long> expiries = expiryMillisByHop.values().iterator();
        while (expiries.hasNext() && (expiries.next() <= nowMillis || expiryMillisByHop.size() > MAX_COUNT)) {
            expiries.remove();
        }
    }
}
