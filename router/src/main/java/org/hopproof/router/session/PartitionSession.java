package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.VerifierClient;

/**
 * A connection's session on one of the verifier's event loops. Routes go to its {@link PartitionWorker} in batches, and
 * verdicts come back in batches. Each announcement gets a new id, and a withdrawn id is reused only once its batch has
 * come back, so a verdict that was under way cannot reach another route. Only a leak with an unchanged path keeps its id.
 *
 * <p>Runs on the connection's event loop, except for the methods that read an id's route, which the worker also calls.
 */
final class PartitionSession {
    /*
     * A batch has a route id and an operation for each change. The operation is the id of a template route, whose path the
     * new route has, or one of the following.
     */
    static final int WITHDRAWAL = -1;

    /** The route's {@link VerifiedFields} follow. */
    static final int NEW_FIELDS = -2;

    /** The route has the last fields in the batch. */
    static final int SAME_FIELDS = -3;

    /** An element of {@link #indices} has the route's index in these bits, and the ordinal of its role above. */
    private static final int INDEX_MASK = PrefixIndex.MAX_CAPACITY - 1;

    /** Set in that element until the route's withdrawal has come back. */
    private static final int WITHDRAWN = Integer.MIN_VALUE;

    /** An idle session keeps no larger buffers. */
    private static final int MAX_KEPT_WORD_COUNT = 512;

    private static final int NO_ID = -1;
    private static final Role[] ROLES = Role.values();

    private final RouterConnection connection;
    private final EventLoop eventLoop;
    private final PartitionWorker worker;

    private final IntArrayList changes = new IntArrayList();

    /** By route id. A free id has the next free one as its index. */
    private final PagedIntArray indices;

    private final PagedIntArray storeNumbers;

    private long lastFieldHash;
    private int firstFreeId = NO_ID;
    private int idLimit;

    PartitionSession(RouterConnection connection, VerifierClient client, EventLoop eventLoop) {
        this.connection = connection;
        this.eventLoop = eventLoop;
        indices = new PagedIntArray(connection::addMemoryUsage);
        storeNumbers = new PagedIntArray(connection::addMemoryUsage);
        worker = new PartitionWorker(this, connection, client, eventLoop);
    }

    /** Returns an id for the route at {@code index} of {@code store}, which must be announced next. */
    int allocateRouteId(RouteStore store, int index, Role role) {
        int routeId = firstFreeId;
        if (routeId == NO_ID) {
            if (idLimit == RouteStore.MAX_ROUTE_ID_COUNT) {
                throw new IllegalStateException(
                        "a partition cannot hold more than " + idLimit + " routes of a session");
            }
            routeId = idLimit++;
        } else {
            firstFreeId = indices.get(routeId);
        }
        indices.set(routeId, role.ordinal() * PrefixIndex.MAX_CAPACITY + index);
        storeNumbers.set(routeId, store.number);
        return routeId;
    }

    /**
     * Announces a route of the connection's current message, and returns whether its path may be new to the verifier.
     *
     * @param templateRouteId a watched route with the same {@code fieldHash}, or {@link AttributeSets#ABSENT}
     */
    boolean announceRoute(int routeId, int templateRouteId, long fieldHash) {
        changes.add(routeId);
        if (templateRouteId != AttributeSets.ABSENT || fieldHash == lastFieldHash) {
            changes.add(templateRouteId == AttributeSets.ABSENT ? SAME_FIELDS : templateRouteId);
            return false;
        }
        lastFieldHash = fieldHash;
        changes.add(NEW_FIELDS);
        VerifiedFields.writeFields(connection.readCurrentRoute(), changes);
        return true;
    }

    void withdrawRoute(int routeId) {
        indices.set(routeId, indices.get(routeId) | WITHDRAWN);
        changes.add(routeId);
        changes.add(WITHDRAWAL);
    }

    RouteStore getStore(int routeId) {
        return connection.stores.getStore(storeNumbers.getShared(routeId));
    }

    Role getRole(int routeId) {
        return ROLES[(indices.getShared(routeId) & ~WITHDRAWN) / PrefixIndex.MAX_CAPACITY];
    }

    private boolean isWatched(int routeId) {
        return (indices.get(routeId) & WITHDRAWN) == 0;
    }

    int getIndex(int routeId) {
        return indices.getShared(routeId) & INDEX_MASK;
    }

    /** Hands the changes since the last call to the verifier's event loop. */
    void sendChanges(long arrivalNanos) {
        if (!changes.isEmpty()) {
            int[] words = takeWords(changes);
            lastFieldHash = 0;
            connection.unappliedWordCount += words.length;
            connection.getContext().loop().sendTask(eventLoop, () -> worker.applyChanges(words, arrivalNanos));
        }
    }

    /** Empties {@code buffer}, and returns its content. */
    static int[] takeWords(IntArrayList buffer) {
        int[] words = buffer.toIntArray();
        buffer.clear();
        buffer.trim(MAX_KEPT_WORD_COUNT);
        return words;
    }

    /** Follows the verdicts that the worker sent before it had applied a batch of {@code wordCount} words. */
    void finishChanges(int wordCount, IntArrayList appliedWithdrawals) {
        connection.unappliedWordCount -= wordCount;
        for (int position = 0; position < appliedWithdrawals.size(); position++) {
            int routeId = appliedWithdrawals.getInt(position);
            getStore(routeId).onWithdrawalApplied(getIndex(routeId));
            indices.set(routeId, firstFreeId);
            firstFreeId = routeId;
        }
    }

    /** {@code words} has an id and a {@link RouteVerdict} code for each route, and after the code of a leak its leaker. */
    void handleVerdicts(int[] words) {
        for (int offset = 0; offset < words.length; ) {
            int routeId = words[offset++];
            byte code = (byte) words[offset++];
            int leaker = code == RouteVerdict.LEAK ? words[offset++] : 0;
            if (isWatched(routeId)) {
                getStore(routeId).handleVerdict(getIndex(routeId), code, leaker);
            }
        }
    }

    /** Hands the worker those routes of {@code routeIds} that are still watched. */
    void resendRoutes(IntArrayList routeIds) {
        Int2ObjectMap<Update> routesById = new Int2ObjectLinkedOpenHashMap<>();
        for (int routeId : routeIds) {
            if (isWatched(routeId)) {
                Update route = getStore(routeId).owner.readVerifiedRoute(getIndex(routeId));
                routesById.put(routeId, Objects.requireNonNull(route).copy());
            }
        }
        connection.getContext().loop().sendTask(eventLoop, () -> worker.retryOverflowRoutes(routesById));
    }

    void close() {
        connection.getContext().loop().sendTask(eventLoop, worker::close);
    }
}
