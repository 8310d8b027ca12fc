package org.hopproof.router.bmp;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.LongConsumer;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Update;
import org.hopproof.router.session.AttributeSets;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;

/**
 * The prefixes that a router has accepted from one peer, and those that it has tagged, kept while its routes as received are
 * watched. They are keyed 64-bit hashes, since only membership is asked. Not thread-safe.
 */
final class AcceptedPrefixes {
    private static final int BYTES_PER_PREFIX = 24;

    private final LongOpenHashSet hashes = new LongOpenHashSet(0);
    private final LongOpenHashSet taggedHashes = new LongOpenHashSet(0);
    private final LongConsumer memoryCounter;

    AcceptedPrefixes(LongConsumer memoryCounter) {
        this.memoryCounter = memoryCounter;
    }

    private static long hashPrefix(Update route) {
        long hash = SecretHash.addWord(0, (long) route.ipVersion << Integer.SIZE | route.prefixLength);
        return SecretHash.finishHash(SecretHash.addWord(SecretHash.addWord(hash, route.prefixHigh), route.prefixLow));
    }

    /** Applies a prefix after the import policy. Returns whether it has gained or lost the tag. */
    boolean updatePrefix(Update route, boolean isAnnounced, boolean hasTag) {
        long hash = hashPrefix(route);
        setMembership(hashes, hash, isAnnounced && !hasTag);
        return setMembership(taggedHashes, hash, isAnnounced && hasTag);
    }

    private boolean setMembership(LongOpenHashSet set, long hash, boolean isMember) {
        boolean hasChanged = isMember ? set.add(hash) : set.remove(hash);
        if (hasChanged) {
            memoryCounter.accept(isMember ? BYTES_PER_PREFIX : -BYTES_PER_PREFIX);
        }
        return hasChanged;
    }

    /** Adds the prefixes of a store of routes after the import policy. */
    void addRoutes(RouteStore store) {
        PrefixIndex prefixes = store.getPrefixes();
        Update route = new Update();
        for (int index = 0; index < prefixes.getIndexLimit(); index++) {
            if (store.getSetId(index) != AttributeSets.ABSENT) {
                prefixes.readPrefix(index, route);
                updatePrefix(route, true, store.isTagged(index));
            }
        }
    }

    boolean containsPrefix(Update route) {
        return hashes.contains(hashPrefix(route));
    }

    boolean isTagged(Update route) {
        return !taggedHashes.isEmpty() && taggedHashes.contains(hashPrefix(route));
    }

    void close() {
        memoryCounter.accept((long) -BYTES_PER_PREFIX * (hashes.size() + taggedHashes.size()));
        hashes.clear();
        taggedHashes.clear();
    }
}
