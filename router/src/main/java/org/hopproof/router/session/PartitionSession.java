package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.VerifierClient;
import org.hopproof.verifier.VerifierSession;
import org.hopproof.verifier.watch.PrefixSource;
import org.hopproof.verifier.watch.RouteTable;
import org.jspecify.annotations.Nullable;

/**
 * A connection's session on one of the verifier's event loops. Routes go there in batches, and verdicts come back in
 * batches. Each announcement gets a new id, and a withdrawn id is reused only once its batch has come back, so a verdict
 * that was under way cannot reach another route.
 *
 * <p>Its methods run on the connection's event loop only.
 */
final class PartitionSession {
    /** The id's owner, its index there, its flag and its entry in the free list. */
    private static final int BYTES_PER_ID = 16;

    /** An element of {@link #indicesById} has the route's index in these bits, and the ordinal of its role above. */
    private static final int INDEX_MASK = PrefixIndex.MAX_CAPACITY - 1;

    /** In place of a content offset. */
    private static final int WITHDRAWAL = -1;

    /** The delays after a retry of {@link RefusedRoutes} that the verifier has refused, and after one that it has taken. */
    private static final long REFUSED_RETRY_DELAY_MILLIS = 1000;

    private static final long ACCEPTED_RETRY_DELAY_MILLIS = 20;
    private static final int MAX_RETRY_ROUTE_COUNT = 512;

    private static final Role[] ROLES = Role.values();

    private final RouterConnection connection;
    private final EventLoop eventLoop;
    private final Worker worker;
    private final IntArrayList freeIds = new IntArrayList();

    /** A route id and a content offset for each announcement and withdrawal since the last {@link #sendChanges}. */
    private final IntArrayList changes = new IntArrayList();

    /** The worker reads an id's entries in these two. They change only while the id is free. */
    private final PagedArray<RouteStore> storesById = new PagedArray<>();

    private volatile int[] indicesById = {};
    private boolean[] isWatchedById = {};
    private int idLimit;

    PartitionSession(RouterConnection connection, VerifierClient client, EventLoop eventLoop) {
        this.connection = connection;
        this.eventLoop = eventLoop;
        worker = new Worker(client);
    }

    /** The part that runs on the verifier's event loop. */
    private final class Worker implements VerdictListener, PrefixSource {
        private final VerifierClient client;

        /** An id and a {@link RouteVerdict} code for each route, followed by the leaker if the code is that of a leak. */
        private final IntArrayList verdicts = new IntArrayList();

        private final RefusedRoutes refusedRoutes =
                new RefusedRoutes(connection.getContext().memory());

        /** The refused routes that {@link #refusedRoutes} has no memory for, and whose store can read their content. */
        private final BitSet overflowIds = new BitSet();

        /** The id from which the next retry of {@link #overflowIds} starts, so that a long path holds up no other. */
        private int nextOverflowId;

        private @Nullable VerifierSession session;
        private boolean isInBatch;
        private boolean isRetryScheduled;

        /** Whether the verifier has refused the latest announcement at its limit of watched routes. */
        private boolean isTableFull;

        Worker(VerifierClient client) {
            this.client = client;
        }

        void applyChanges(int[] words, MessageBatch batch, long arrivalNanos) {
            try {
                if (session == null) {
                    session = client.openSession(eventLoop, this);
                }
                boolean hasDroppedRoute = false;
                isInBatch = true;
                session.beginBatch(arrivalNanos);
                try {
                    // A new object is in the young generation, where storing its role needs no memory fence.
                    Update route = new Update();
                    int loadedOffset = WITHDRAWAL;
                    for (int offset = 0; offset < words.length; offset += 2) {
                        if (words[offset + 1] == WITHDRAWAL) {
                            session.withdraw(words[offset]);
                            refusedRoutes.removeRoute(words[offset]);
                            overflowIds.clear(words[offset]);
                            continue;
                        }
                        if (words[offset + 1] != loadedOffset) {
                            loadedOffset = words[offset + 1];
                            batch.routes.readContent(loadedOffset, route);
                        }
                        if (!tryAnnounce(session, words[offset], route)
                                && !refusedRoutes.tryAddRoute(words[offset], batch.routes.copyContent(loadedOffset))) {
                            if (getStore(words[offset]).contentReader == null) {
                                hasDroppedRoute = true;
                            } else {
                                overflowIds.set(words[offset]);
                            }
                        }
                    }
                } finally {
                    session.endBatch();
                    isInBatch = false;
                }
                returnVerdicts(() -> finishChanges(words, batch));
                scheduleRetry(REFUSED_RETRY_DELAY_MILLIS);
                if (hasDroppedRoute) {
                    connection.executeInSession(
                            () -> connection.logWarning(
                                    "routes past the limit of watched routes exceed"
                                            + " the memory for retries, and have no verdict until the session is reset; give the node a larger heap"));
                }
            } catch (RuntimeException e) {
                connection.executeInSession(() -> connection.handleFailure(e));
            }
        }

        /** Returns false if the verifier has no room to watch the route. */
        private boolean tryAnnounce(VerifierSession target, int routeId, Update route) {
            isTableFull = false;
            target.announce(routeId, route);
            return !isTableFull;
        }

        private void scheduleRetry(long delayMillis) {
            if (!isRetryScheduled && !(refusedRoutes.isEmpty() && overflowIds.isEmpty())) {
                isRetryScheduled = true;
                eventLoop.schedule(this::retryRefusedRoutes, delayMillis, TimeUnit.MILLISECONDS);
            }
        }

        /** Announces refused routes again, up to the first that is still refused. */
        private void retryRefusedRoutes() {
            if (refusedRoutes.isEmpty() && !overflowIds.isEmpty()) {
                requestOverflowContents();
                return;
            }
            isRetryScheduled = false;
            if (session == null) {
                return;
            }
            try {
                Update route = new Update();
                boolean hasRoom = true;
                for (int count = 0; hasRoom && count < MAX_RETRY_ROUTE_COUNT && !refusedRoutes.isEmpty(); count++) {
                    int routeId = refusedRoutes.rotateFirstRoute(route);
                    hasRoom = tryAnnounce(session, routeId, route);
                    if (hasRoom) {
                        refusedRoutes.removeRoute(routeId);
                    }
                }
                returnVerdicts(() -> {});
                scheduleRetry(hasRoom ? ACCEPTED_RETRY_DELAY_MILLIS : REFUSED_RETRY_DELAY_MILLIS);
            } catch (RuntimeException e) {
                connection.executeInSession(() -> connection.handleFailure(e));
            }
        }

        private void requestOverflowContents() {
            int firstId = overflowIds.nextSetBit(nextOverflowId) < 0 ? 0 : nextOverflowId;
            IntArrayList routeIds = new IntArrayList();
            for (int routeId = overflowIds.nextSetBit(firstId);
                    routeId >= 0 && routeIds.size() < MAX_RETRY_ROUTE_COUNT;
                    routeId = overflowIds.nextSetBit(routeId + 1)) {
                routeIds.add(routeId);
            }
            connection.executeInSession(() -> sendContents(routeIds));
        }

        /** {@code contentsById} follows every change that was made before it was read, and precedes all later ones. */
        void retryOverflowRoutes(Int2ObjectMap<Update> contentsById) {
            isRetryScheduled = false;
            try {
                boolean hasRoom = true;
                for (int routeId : contentsById.keySet()) {
                    if (hasRoom && session != null && overflowIds.get(routeId)) {
                        hasRoom = tryAnnounce(session, routeId, contentsById.get(routeId));
                        overflowIds.set(routeId, !hasRoom);
                        nextOverflowId = routeId + 1;
                    }
                }
                returnVerdicts(() -> {});
                scheduleRetry(hasRoom ? ACCEPTED_RETRY_DELAY_MILLIS : REFUSED_RETRY_DELAY_MILLIS);
            } catch (RuntimeException e) {
                connection.executeInSession(() -> connection.handleFailure(e));
            }
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public void onVerdict(long routeId, Result result) {
            isTableFull |= result == RouteTable.TABLE_FULL;
            verdicts.add((int) routeId);
            verdicts.add(RouteVerdict.encodeForStore(result));
            if (result.leakProven) {
                verdicts.add(RouteVerdict.findLeaker(result, getRole((int) routeId)));
            }
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            onVerdict(routeId, result);
        }

        /** A router acts only on rejections, and those are held. */
        @Override
        public boolean acceptsStaleMark() {
            return true;
        }

        @Override
        public void onSessionAbort(String cause) {
            connection.executeInSession(() -> {
                connection.logWarning(cause);
                connection.onResourceLimit(cause);
            });
        }

        @Override
        public void onFlush() {
            if (!isInBatch && !verdicts.isEmpty()) {
                returnVerdicts(() -> {});
            }
        }

        @Override
        public PrefixSource getPrefixSource() {
            return this;
        }

        @Override
        public void readPrefix(long routeId, Update target) {
            getStore((int) routeId).getPrefixes().readPrefix(getIndex((int) routeId), target);
        }

        private void returnVerdicts(Runnable completion) {
            int[] words = verdicts.toIntArray();
            verdicts.clear();
            connection.executeInSession(() -> handleVerdicts(words, completion));
        }

        void close() {
            refusedRoutes.clear();
            overflowIds.clear();
            if (session != null) {
                session.close();
            }
        }
    }

    /** Returns the id under which the route at {@code index} of {@code store} is watched. */
    int announceRoute(RouteStore store, int index, DecodedRoutes routes, int row) {
        int routeId = freeIds.isEmpty() ? idLimit++ : freeIds.popInt();
        if (routeId == indicesById.length) {
            int capacity = routeId + Math.max(16, routeId / 2);
            connection.addMemoryUsage((long) (capacity - routeId) * BYTES_PER_ID);
            indicesById = Arrays.copyOf(indicesById, capacity);
            isWatchedById = Arrays.copyOf(isWatchedById, capacity);
        }
        storesById.set(routeId, store);
        indicesById[routeId] = routes.getRole(row).ordinal() * PrefixIndex.MAX_CAPACITY + index;
        isWatchedById[routeId] = true;
        changes.add(routeId);
        changes.add(routes.getContentOffset(row));
        return routeId;
    }

    void withdrawRoute(int routeId) {
        isWatchedById[routeId] = false;
        changes.add(routeId);
        changes.add(WITHDRAWAL);
    }

    /** Hands the worker the contents of those of {@code routeIds} that are still watched. */
    private void sendContents(IntArrayList routeIds) {
        Int2ObjectMap<Update> contentsById = new Int2ObjectLinkedOpenHashMap<>();
        for (int routeId : routeIds) {
            if (isWatchedById[routeId]) {
                Update route =
                        Objects.requireNonNull(getStore(routeId).contentReader).apply(getIndex(routeId));
                contentsById.put(routeId, route.copy());
            }
        }
        RouterContext.executeTask(eventLoop, () -> worker.retryOverflowRoutes(contentsById));
    }

    private RouteStore getStore(int routeId) {
        return Objects.requireNonNull(storesById.get(routeId));
    }

    Role getRole(int routeId) {
        return ROLES[indicesById[routeId] / PrefixIndex.MAX_CAPACITY];
    }

    private int getIndex(int routeId) {
        return indicesById[routeId] & INDEX_MASK;
    }

    private void freeId(int routeId) {
        getStore(routeId).releaseReference(getIndex(routeId));
        storesById.set(routeId, null);
        freeIds.add(routeId);
    }

    /** Hands the changes that {@code batch} has caused to the verifier's event loop. */
    void sendChanges(MessageBatch batch) {
        if (!changes.isEmpty()) {
            int[] words = changes.toIntArray();
            changes.clear();
            batch.referenceCount++;
            long arrivalNanos = System.nanoTime();
            RouterContext.executeTask(eventLoop, () -> worker.applyChanges(words, batch, arrivalNanos));
        }
    }

    private void finishChanges(int[] words, MessageBatch batch) {
        for (int offset = 0; offset < words.length; offset += 2) {
            if (words[offset + 1] == WITHDRAWAL) {
                freeId(words[offset]);
            }
        }
        connection.releaseBatch(batch);
    }

    private void handleVerdicts(int[] words, Runnable completion) {
        for (int offset = 0; offset < words.length; ) {
            int routeId = words[offset++];
            byte code = (byte) words[offset++];
            int leaker = code == RouteVerdict.LEAK ? words[offset++] : 0;
            if (isWatchedById[routeId]) {
                getStore(routeId).handleVerdict(getIndex(routeId), code, leaker);
            }
        }
        completion.run();
        connection.scheduleBurstEnd();
    }

    void close() {
        RouterContext.executeTask(eventLoop, worker::close);
    }
}
