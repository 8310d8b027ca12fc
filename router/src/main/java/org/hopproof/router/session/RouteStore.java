package org.hopproof.router.session;

import static org.hopproof.router.session.AttributeSets.ABSENT;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/**
 * The routes of one BGP session or one BMP peer, by their {@link PrefixIndex} indices, each with one of the {@link
 * AttributeSets}. It spreads them over the verifier's partitions by path, so that routes with one path share one
 * evaluation. Once a route has a verdict it is the template of its set: the verifier gets a further route as a reference to
 * it. The store counts its routes, their memory and those without a first verdict against the limits of its connection.
 *
 * <p>It has the only copy of each prefix. The verifier reads it for a leak, from its own threads, so an index is not
 * reused until every partition that watched the route has applied its withdrawal.
 *
 * <p>Runs on the connection's event loop only.
 */
public final class RouteStore {
    /** The protocol's side of a store. */
    public interface Owner {
        /**
         * Receives first verdicts and changes alike, never during a call to the store. {@code code} is a {@link
         * RouteVerdict}, and {@code leaker} is from {@link RouteVerdict#findLeaker}.
         */
        default void onVerdict(int index, byte code, int leaker, boolean isFirst) {}

        /** Precedes the removal of a set whose last reference has ended. */
        default void onSetRemoval(int setId) {}

        /** Returns a route as it was verified, in an object that the next call reuses; null if the owner does not keep it. */
        default @Nullable Update readVerifiedRoute(int index) {
            return null;
        }
    }

    /** An upper estimate for an empty store and its owner. */
    private static final int FIXED_BYTES = 2048;

    /** A route's word has its set's id plus 1 in the upper half, and in the lower half its state above its handle. */
    private static final int STATE_SHIFT = 30;

    /** A handle is the index of a partition times this, plus the route's id there. */
    static final int MAX_ROUTE_ID_COUNT = (1 << STATE_SHIFT) / RouterConnection.MAX_PARTITION_COUNT;

    private static final int UNWATCHED = 0;
    private static final int DECIDED = 1;

    /** The route awaits its first verdict, on a path that the verifier already has. */
    private static final int PENDING = 2;

    private static final int PENDING_ON_NEW_PATH = 3;

    /** In {@link #withdrawalCounts}, marks a route that is no longer in {@link #prefixes}. */
    private static final int REMOVED = Integer.MIN_VALUE;

    final Owner owner;

    /** Identifies this store among those of its connection. */
    final int number;

    private final RouterConnection connection;
    private final PrefixIndex prefixes = new PrefixIndex(this::addMemoryUsage);
    private final PagedLongArray words = new PagedLongArray(this::addMemoryUsage);
    private final AttributeSets sets;

    /** The set with which the verifier watches a route, where {@link #setAttributes} has changed the verified fields since. */
    private final Int2IntOpenHashMap watchedSetIds = new Int2IntOpenHashMap(0);

    /** By index, the number of withdrawals that a partition has not applied yet. */
    private final Int2IntOpenHashMap withdrawalCounts = new Int2IntOpenHashMap(0);

    /** The routes that the router shows with the tag of its import filter. */
    private final BitSet taggedIndices = new BitSet(0);

    /** The routes whose last verdict rejects them or has not evaluated them. Valid only for {@link #DECIDED} routes. */
    private final BitSet suspectIndices = new BitSet(0);

    /** Those of {@link #suspectIndices} with a malformed path. */
    private final BitSet malformedIndices = new BitSet(0);

    /** The watched routes that have had a leak, and no Valid since. The verifier knows whether it still stands. */
    private final BitSet leakIndices = new BitSet(0);

    /** The route ids that the partitions may hold. */
    private int routeIdCount;

    private long usedBytes;
    private boolean isClosed;

    public RouteStore(RouterConnection connection, Owner owner) {
        this.connection = connection;
        this.owner = owner;
        sets = new AttributeSets(owner::onSetRemoval, this::addMemoryUsage);
        number = connection.stores.addStore(this);
        addMemoryUsage(FIXED_BYTES);
    }

    private void addMemoryUsage(long byteCount) {
        usedBytes += byteCount;
        connection.addMemoryUsage(byteCount);
    }

    public PrefixIndex getPrefixes() {
        return prefixes;
    }

    public AttributeSets getSets() {
        return sets;
    }

    /** Returns the index of the route with the prefix of {@code route} and {@code pathId}, which is added if it is new. */
    public int addRoute(Update route, int pathId) {
        int oldSize = prefixes.getSize();
        int index = prefixes.addRoute(route, pathId);
        connection.routeCount += prefixes.getSize() - oldSize;
        return index;
    }

    /** Returns {@link AttributeSets#ABSENT} for a route without attributes, and for a free index. */
    public int getSetId(int index) {
        return (int) (words.get(index) >> Integer.SIZE) - 1;
    }

    /** Replaces the attributes of a route, or removes them. A watched route stays watched with its earlier path. */
    public void setAttributes(int index, int setId) {
        int oldSetId = getSetId(index);
        if (setId == oldSetId) {
            return;
        }
        long word = words.get(index);
        words.set(index, (long) (setId + 1) << Integer.SIZE | (word & 0xFFFF_FFFFL));
        if (setId != ABSENT) {
            sets.addReference(setId);
        }
        if (getState(word) != UNWATCHED && !watchedSetIds.containsKey(index)) {
            if (setId == ABSENT || sets.getFieldHash(setId) != sets.getFieldHash(oldSetId)) {
                watchedSetIds.put(index, oldSetId);
                return;
            }
            clearTemplate(oldSetId, getHandle(word));
        }
        if (oldSetId != ABSENT) {
            sets.removeReference(oldSetId);
        }
    }

    /**
     * Gives a route the attributes of the connection's current message, and verifies and watches it. Routers report unchanged
     * routes again, which get no second verdict and thus no second leak event.
     */
    public void watchRoute(int index, int setId) {
        long fieldHash = sets.getFieldHash(setId);
        if (getState(words.get(index)) != UNWATCHED) {
            if (sets.getFieldHash(getWatchedSetId(index)) == fieldHash) {
                setAttributes(index, setId);
                return;
            }
            if (hasHadLeak(index) && sets.getPathHash(getWatchedSetId(index)) == sets.getPathHash(setId)) {
                repeatLeak(index, setId);
                return;
            }
            unwatchRoute(index);
        }
        setAttributes(index, setId);
        connection.neighbors.addRoute(sets.getNeighborAsn(setId), sets.getRole(setId));
        int template = sets.getTemplate(setId);
        int partitionIndex = template == ABSENT ? connection.selectPartition(fieldHash) : template / MAX_ROUTE_ID_COUNT;
        PartitionSession partition = connection.getPartition(partitionIndex);
        int routeId = partition.allocateRouteId(this, index, sets.getRole(setId));
        routeIdCount++;
        boolean isNewPath = partition.announceRoute(
                routeId, template == ABSENT ? ABSENT : template % MAX_ROUTE_ID_COUNT, fieldHash);
        setState(index, isNewPath ? PENDING_ON_NEW_PATH : PENDING, partitionIndex * MAX_ROUTE_ID_COUNT + routeId);
    }

    /** Keeps the route's id, so that the verifier keeps its leak, hold or lapse. Any neighbor could end it by a new community. */
    private void repeatLeak(int index, int setId) {
        int handle = getHandle(words.get(index));
        clearTemplate(getWatchedSetId(index), handle);
        setAttributes(index, setId);
        if (watchedSetIds.containsKey(index)) {
            sets.removeReference(watchedSetIds.remove(index));
        }
        boolean isNewPath = connection
                .getPartition(handle / MAX_ROUTE_ID_COUNT)
                .announceRoute(handle % MAX_ROUTE_ID_COUNT, ABSENT, sets.getFieldHash(setId));
        setState(index, isNewPath ? PENDING_ON_NEW_PATH : PENDING, handle);
    }

    /** Returns whether {@link #unwatchRoute} may end a leak that is proven, held or lapsed. */
    public boolean hasHadLeak(int index) {
        return leakIndices.get(index);
    }

    public boolean isPending(int index) {
        return getState(words.get(index)) >= PENDING;
    }

    /** Must follow each announcement, since an index keeps the value of its earlier route. */
    public void setTagged(int index, boolean isTagged) {
        taggedIndices.set(index, isTagged);
    }

    public boolean isTagged(int index) {
        return taggedIndices.get(index);
    }

    /** Returns the number of tagged routes that the node has evaluated without finding a leak. */
    public int countTaggedNonLeaks() {
        BitSet indices = (BitSet) taggedIndices.clone();
        indices.andNot(suspectIndices);
        return (int) indices.stream().filter(this::isDecided).count();
    }

    /** Returns the indices of the untagged routes with a malformed path. */
    public IntStream streamMalformedRoutes() {
        return malformedIndices.stream().filter(index -> isDecided(index) && !isTagged(index));
    }

    private boolean isDecided(int index) {
        return getState(words.get(index)) == DECIDED;
    }

    /** Ends the verdicts for {@code index}, which stays reserved until {@link #removeRoute}. */
    public void unwatchRoute(int index) {
        long word = words.get(index);
        if (getState(word) == UNWATCHED) {
            return;
        }
        int setId = getWatchedSetId(index);
        connection.neighbors.removeRoute(sets.getNeighborAsn(setId), sets.getRole(setId));
        connection
                .getPartition(getHandle(word) / MAX_ROUTE_ID_COUNT)
                .withdrawRoute(getHandle(word) % MAX_ROUTE_ID_COUNT);
        clearTemplate(setId, getHandle(word));
        setState(index, UNWATCHED, 0);
        leakIndices.clear(index);
        if (!isClosed) {
            withdrawalCounts.addTo(index, 1);
        }
        if (watchedSetIds.containsKey(index)) {
            sets.removeReference(watchedSetIds.remove(index));
        }
    }

    public void removeRoute(int index) {
        unwatchRoute(index);
        setAttributes(index, ABSENT);
        prefixes.removeRoute(index);
        connection.routeCount--;
        if (withdrawalCounts.containsKey(index)) {
            withdrawalCounts.addTo(index, REMOVED);
        } else {
            prefixes.freeIndex(index);
        }
    }

    /** Follows a partition's confirmation that it no longer reads the prefix for one route id. */
    void onWithdrawalApplied(int index) {
        routeIdCount--;
        if (isClosed) {
            releaseNumberIfUnused();
        } else if ((withdrawalCounts.addTo(index, -1) & ~REMOVED) == 1 && withdrawalCounts.remove(index) == REMOVED) {
            prefixes.freeIndex(index);
        }
    }

    void handleVerdict(int index, byte code, int leaker) {
        long word = words.get(index);
        int state = getState(word);
        setState(index, DECIDED, getHandle(word));
        // With these two codes, the verifier may not watch the route.
        if (state == PENDING_ON_NEW_PATH && code != RouteVerdict.MALFORMED && code != RouteVerdict.NOT_EVALUATED) {
            sets.setTemplate(getWatchedSetId(index), getHandle(word));
        }
        suspectIndices.set(index, code != RouteVerdict.VALID && code != RouteVerdict.UNKNOWN);
        malformedIndices.set(index, code == RouteVerdict.MALFORMED);
        if (code == RouteVerdict.LEAK || code == RouteVerdict.VALID) {
            leakIndices.set(index, code == RouteVerdict.LEAK);
        }
        owner.onVerdict(index, code, leaker, state != DECIDED);
    }

    private int getWatchedSetId(int index) {
        return watchedSetIds.isEmpty() ? getSetId(index) : watchedSetIds.getOrDefault(index, getSetId(index));
    }

    private void clearTemplate(int setId, int handle) {
        if (sets.getTemplate(setId) == handle) {
            sets.setTemplate(setId, ABSENT);
        }
    }

    private void setState(int index, int state, int handle) {
        long word = words.get(index);
        connection.pendingWeight += getWeight(state) - getWeight(getState(word));
        words.set(index, (word & ~0xFFFF_FFFFL) | (long) state << STATE_SHIFT | handle);
    }

    private static int getWeight(int state) {
        return state == PENDING_ON_NEW_PATH ? RouterLoop.NEW_PATH_WEIGHT : state == PENDING ? 1 : 0;
    }

    private static int getState(long word) {
        return (int) word >>> STATE_SHIFT;
    }

    private static int getHandle(long word) {
        return (int) word & ((1 << STATE_SHIFT) - 1);
    }

    /** Drops all routes while the connection continues. The instance must not be used afterwards. */
    public void close() {
        isClosed = true;
        for (int index = 0; index < prefixes.getIndexLimit(); index++) {
            unwatchRoute(index);
        }
        connection.routeCount -= prefixes.getSize();
        addMemoryUsage(-usedBytes);
        releaseNumberIfUnused();
    }

    private void releaseNumberIfUnused() {
        if (routeIdCount == 0) {
            connection.stores.removeStore(number);
        }
    }
}
