package org.hopproof.router.session;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/**
 * The routes of one BGP session or one BMP peer, by their {@link PrefixIndex} indices. It spreads them over the
 * verifier's partitions by path, so that routes with one path share one evaluation. It counts its routes, their memory
 * and those without a first verdict against the limits of its connection.
 *
 * <p>It has the only copy of each prefix. The verifier reads it for a leak, from its own threads, so an index is not
 * reused until every partition that watched the route has applied its withdrawal.
 *
 * <p>Runs on the connection's event loop only.
 */
public final class RouteStore {
    /** Receives first verdicts and changes alike, never during a call to the store. */
    @FunctionalInterface
    public interface Listener {
        /** {@code code} is a {@link RouteVerdict}, and {@code leaker} is from {@link RouteVerdict#findLeaker}. */
        void onVerdict(int index, byte code, int leaker, boolean isFirst);
    }

    /** An upper estimate for an empty store and its owner. */
    private static final int FIXED_BYTES = 2048;

    /** A route's words. The hash is 0 while the route is not watched, and also selects its partition. */
    private static final int CONTENT_HASH = 0;

    /** The neighbor's ASN in the upper half, and the route's id in its partition, which also has its role. */
    private static final int ROUTE_ID = 1;

    private static final int ENTRY_LENGTH = 2;
    private static final int BYTES_PER_ROUTE =
            PrefixIndex.BYTES_PER_ROUTE + ENTRY_LENGTH * Long.BYTES + Integer.BYTES + 1;

    /** Reads the path and the communities of a watched route by its index; null if the owner does not keep them. */
    final @Nullable IntFunction<Update> contentReader;

    private final PrefixIndex prefixes = new PrefixIndex();
    private final RouterConnection connection;
    private final Listener listener;
    private final Update prefix = new Update();
    private final PagedLongArray entries = new PagedLongArray();

    /** 0 for a route that has its first verdict. */
    private byte[] pendingWeights = {};

    /** One for the route while it is in {@link #prefixes}, and one for each route id that a partition may still hold. */
    private int[] referenceCounts = {};

    private long lastContentHash;

    public RouteStore(RouterConnection connection, Listener listener, @Nullable IntFunction<Update> contentReader) {
        this.contentReader = contentReader;
        this.connection = connection;
        this.listener = listener;
        connection.addMemoryUsage(FIXED_BYTES);
    }

    public PrefixIndex getPrefixes() {
        return prefixes;
    }

    /** Returns the index of the route of {@code row}, or {@link PrefixIndex#ABSENT}. */
    public int findRoute(DecodedRoutes routes, int row) {
        return prefixes.findRoute(routes.readPrefix(row, prefix), routes.getPathId(row));
    }

    /** Returns the index of any route with the prefix of {@code row}, or {@link PrefixIndex#ABSENT}. */
    public int findPrefix(DecodedRoutes routes, int row) {
        return prefixes.findPrefix(routes.readPrefix(row, prefix));
    }

    /** Returns the index of the route of {@code row}, which is added if it is new. */
    public int addRoute(DecodedRoutes routes, int row) {
        return addRoute(routes, row, routes.getPathId(row));
    }

    /** Returns the index of the route with the prefix of {@code row} and {@code pathId}, which is added if it is new. */
    public int addRoute(DecodedRoutes routes, int row, int pathId) {
        int oldSize = prefixes.getSize();
        int index = prefixes.addRoute(routes.readPrefix(row, prefix), routes.getPrefixHash(row), pathId);
        if (index == pendingWeights.length) {
            int capacity = prefixes.getCapacity();
            connection.addMemoryUsage((long) (capacity - index) * BYTES_PER_ROUTE);
            entries.growTo(ENTRY_LENGTH * capacity);
            pendingWeights = Arrays.copyOf(pendingWeights, capacity);
            referenceCounts = Arrays.copyOf(referenceCounts, capacity);
        }
        if (prefixes.getSize() > oldSize) {
            connection.routeCount++;
            referenceCounts[index] = 1;
        }
        return index;
    }

    /**
     * Verifies and watches the route of {@code row}, replacing the path at {@code index}. Routers report unchanged routes again,
     * which get no second verdict and thus no second leak event.
     */
    public void watchRoute(int index, DecodedRoutes routes, int row) {
        long contentHash = routes.getContentHash(row);
        int offset = ENTRY_LENGTH * index;
        if (contentHash == entries.get(offset + CONTENT_HASH)) {
            return;
        }
        unwatchRoute(index);
        entries.set(offset + CONTENT_HASH, contentHash);
        int neighborAsn = routes.getNeighborAsn(row);
        connection.neighbors.addRoute(neighborAsn, routes.getRole(row));
        PartitionSession partition = connection.getPartition(contentHash);
        entries.set(offset + ROUTE_ID, (long) neighborAsn << 32 | partition.announceRoute(this, index, routes, row));
        referenceCounts[index]++;
        setPendingWeight(index, contentHash == lastContentHash ? 1 : RouterConnection.NEW_PATH_WEIGHT);
        lastContentHash = contentHash;
    }

    public boolean isPending(int index) {
        return pendingWeights[index] != 0;
    }

    /** Ends the verdicts for {@code index}, which stays reserved until {@link #removeRoute}. */
    public void unwatchRoute(int index) {
        int offset = ENTRY_LENGTH * index;
        if (entries.get(offset + CONTENT_HASH) != 0) {
            PartitionSession partition = connection.getPartition(entries.get(offset + CONTENT_HASH));
            long word = entries.get(offset + ROUTE_ID);
            connection.neighbors.removeRoute((int) (word >>> 32), partition.getRole((int) word));
            partition.withdrawRoute((int) word);
            entries.set(offset + CONTENT_HASH, 0);
            setPendingWeight(index, (byte) 0);
        }
    }

    public void removeRoute(int index) {
        unwatchRoute(index);
        prefixes.removeRoute(index);
        connection.routeCount--;
        releaseReference(index);
    }

    void releaseReference(int index) {
        if (--referenceCounts[index] == 0) {
            prefixes.freeIndex(index);
        }
    }

    void handleVerdict(int index, byte code, int leaker) {
        boolean isFirst = isPending(index);
        setPendingWeight(index, (byte) 0);
        listener.onVerdict(index, code, leaker, isFirst);
    }

    private void setPendingWeight(int index, byte weight) {
        connection.pendingWeight += weight - pendingWeights[index];
        pendingWeights[index] = weight;
    }

    /** Drops all routes while the connection continues. The instance must not be used afterwards. */
    public void close() {
        for (int index = 0; index < pendingWeights.length; index++) {
            unwatchRoute(index);
        }
        connection.routeCount -= prefixes.getSize();
        connection.addMemoryUsage(-FIXED_BYTES - (long) pendingWeights.length * BYTES_PER_ROUTE);
    }
}
