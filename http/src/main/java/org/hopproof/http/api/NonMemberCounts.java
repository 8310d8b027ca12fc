package org.hopproof.http.api;

import it.unimi.dsi.fastutil.ints.Int2LongOpenCustomHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Asn;
import org.hopproof.http.api.UndecidedRoutes.NonMember;

/** The routes that lack each non-member's answers, in one scan. Each ASN takes a permit that all scans share. Not thread-safe. */
final class NonMemberCounts {
    /** An entry of the hash table at its lowest load, with the copy that a rehash makes. */
    static final int BYTES_PER_ASN = 48;

    private static final Comparator<NonMember> RANKING = Comparator.comparingLong(NonMember::decidedRouteCount)
            .thenComparingLong(NonMember::routeCount)
            .reversed()
            .thenComparingLong(NonMember::asn);

    private final Semaphore permits;

    /** The decided routes above all routes. */
    private final Int2LongOpenCustomHashMap countsByAsn = new Int2LongOpenCustomHashMap(0, SecretHash.INT_STRATEGY);

    private boolean isReleased;

    NonMemberCounts(Semaphore permits) {
        this.permits = permits;
    }

    /** Releases all counts if {@code asn} is new and no permit is left, so that other scans can finish. */
    void addRoutes(int asn, long decidedRouteCount, long routeCount) {
        if (!isReleased && (countsByAsn.containsKey(asn) || permits.tryAcquire())) {
            countsByAsn.addTo(asn, decidedRouteCount << Integer.SIZE | routeCount);
        } else {
            releaseCounts();
        }
    }

    boolean isReleased() {
        return isReleased;
    }

    List<NonMember> listHighest(int limit) {
        PriorityQueue<NonMember> highest = new PriorityQueue<>(RANKING.reversed());
        countsByAsn.int2LongEntrySet().fastForEach(entry -> {
            long counts = entry.getLongValue();
            highest.add(new NonMember(Asn.toLong(entry.getIntKey()), counts >>> Integer.SIZE, counts & 0xFFFF_FFFFL));
            if (highest.size() > limit) {
                highest.remove();
            }
        });
        return highest.stream().sorted(RANKING).toList();
    }

    void releaseCounts() {
        if (!isReleased) {
            isReleased = true;
            permits.release(countsByAsn.size());
            countsByAsn.clear();
            countsByAsn.trim();
        }
    }
}
