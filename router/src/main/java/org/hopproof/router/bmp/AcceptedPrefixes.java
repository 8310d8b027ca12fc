package org.hopproof.router.bmp;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.LongConsumer;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Update;
import org.hopproof.router.session.AttributeSets;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;

/**
 * The prefixes that a router has accepted from one peer, kept while its routes as received are watched. They are keyed
 * 64-bit hashes, since only membership is asked. Not thread-safe.
 */
final class AcceptedPrefixes {
    private static final int BYTES_PER_PREFIX = 24;

    private final LongOpenHashSet hashes = new LongOpenHashSet(0);
    private final LongConsumer memoryCounter;

    AcceptedPrefixes(LongConsumer memoryCounter) {
        this.memoryCounter = memoryCounter;
    }

    private static long hashPrefix(Update route) {
        long hash = SecretHash.addWord(0, (long) route.ipVersion << Integer.SIZE | route.prefixLength);
        return SecretHash.finishHash(SecretHash.addWord(SecretHash.addWord(hash, route.prefixHigh), route.prefixLow));
    }

    void setAccepted(Update route, boolean isAccepted) {
        if (isAccepted ? hashes.add(hashPrefix(route)) : hashes.remove(hashPrefix(route))) {
            memoryCounter.accept(isAccepted ? BYTES_PER_PREFIX : -BYTES_PER_PREFIX);
        }
    }

    /** Adds the prefixes of a store of routes after the import policy. */
    void addRoutes(RouteStore store) {
        PrefixIndex prefixes = store.getPrefixes();
        Update route = new Update();
        for (int index = 0; index < prefixes.getIndexLimit(); index++) {
            if (store.getSetId(index) != AttributeSets.ABSENT) {
                prefixes.readPrefix(index, route);
                setAccepted(route, store.getSets().getKind(store.getSetId(index)) != MonitoredPeer.DENIED);
            }
        }
    }

    boolean containsPrefix(Update route) {
        return hashes.contains(hashPrefix(route));
    }

    void close() {
        memoryCounter.accept((long) -BYTES_PER_PREFIX * hashes.size());
        hashes.clear();
    }
}
