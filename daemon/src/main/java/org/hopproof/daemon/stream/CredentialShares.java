package org.hopproof.daemon.stream;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts one resource, connections or sessions, by credential. One credential may use all of it, but at the limit it
 * loses a connection to a credential that uses less. Thread-safe.
 */
final class CredentialShares {
    private static final class Share {
        final Map<FlowControl, Integer> countsByConnection = new LinkedHashMap<>();
        int count;
    }

    private final String resourceName;
    private final Map<String, Share> sharesByCredential = new HashMap<>();
    private int totalCount;

    CredentialShares(String resourceName) {
        this.resourceName = resourceName;
    }

    /** Counts one unit. Returns false if {@code maxCount} are in use and no credential has two more than this one. */
    synchronized boolean tryAcquire(String credential, FlowControl connection, int maxCount) {
        if (totalCount >= maxCount && !evictConnection(credential)) {
            return false;
        }
        Share share = sharesByCredential.computeIfAbsent(credential, unused -> new Share());
        share.countsByConnection.merge(connection, 1, Integer::sum);
        share.count++;
        totalCount++;
        return true;
    }

    private boolean evictConnection(String requester) {
        Share own = sharesByCredential.get(requester);
        Map.Entry<String, Share> largest = sharesByCredential.entrySet().stream()
                .max(Comparator.comparingInt(entry -> entry.getValue().count))
                .orElse(null);
        if (largest == null || largest.getValue().count <= (own == null ? 0 : own.count) + 1) {
            return false;
        }
        // Among equal connections the newest is closed, because an older one is more likely to watch routes.
        Map.Entry<FlowControl, Integer> evicted = largest.getValue().countsByConnection.entrySet().stream()
                .reduce((older, newer) -> newer.getValue() >= older.getValue() ? newer : older)
                .orElseThrow();
        FlowControl connection = evicted.getKey();
        release(largest.getKey(), connection, evicted.getValue());
        connection.abortConnection(
                "the host is at its limit of " + resourceName + ", and this credential has most", null);
        return true;
    }

    /** Does nothing for a connection that was evicted. */
    synchronized void release(String credential, FlowControl connection, int count) {
        Share share = sharesByCredential.get(credential);
        if (share != null && share.countsByConnection.containsKey(connection)) {
            share.countsByConnection.computeIfPresent(connection, (key, old) -> old == count ? null : old - count);
            share.count -= count;
            totalCount -= count;
            if (share.count == 0) {
                sharesByCredential.remove(credential);
            }
        }
    }

    synchronized int getTotalCount() {
        return totalCount;
    }
}
