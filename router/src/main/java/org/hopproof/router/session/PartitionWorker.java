package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.VerifierClient;
import org.hopproof.verifier.VerifierSession;
import org.hopproof.verifier.watch.PrefixSource;
import org.hopproof.verifier.watch.RouteTable;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link PartitionSession} that runs on the verifier's event loop. It applies batches of changes, returns the
 * verdicts, and retries the routes that the verifier has refused at its limit of watched routes.
 */
final class PartitionWorker implements VerdictListener, PrefixSource {
    /** The delays after a retry that the verifier has refused, and after one that it has taken. */
    private static final long REFUSED_RETRY_DELAY_MILLIS = 1000;

    private static final long ACCEPTED_RETRY_DELAY_MILLIS = 20;
    private static final int MAX_RETRY_ROUTE_COUNT = 512;

    private final PartitionSession partition;
    private final RouterConnection connection;
    private final VerifierClient client;
    private final EventLoop eventLoop;
    private final RefusedRoutes refusedRoutes;
    private final Update route = new Update();

    /** As in {@link PartitionSession#handleVerdicts}. */
    private final IntArrayList verdicts = new IntArrayList();

    /** The refused routes that {@link #refusedRoutes} does not have, and that the connection can send again. */
    private final BitSet overflowIds = new BitSet(0);

    /** The id from which the next retry of {@link #overflowIds} starts, so that a long path holds up no other. */
    private int nextOverflowId;

    private @Nullable VerifierSession session;
    private boolean isInBatch;
    private boolean isRetryScheduled;
    private boolean hasDroppedRoute;

    /** Whether the verifier has refused the latest announcement at its limit of watched routes. */
    private boolean isTableFull;

    PartitionWorker(
            PartitionSession partition, RouterConnection connection, VerifierClient client, EventLoop eventLoop) {
        this.partition = partition;
        this.connection = connection;
        this.client = client;
        this.eventLoop = eventLoop;
        refusedRoutes = new RefusedRoutes(connection.getContext().memory());
    }

    void applyChanges(int[] words, long arrivalNanos) {
        try {
            if (session == null) {
                session = client.openSession(eventLoop, this);
            }
            IntArrayList withdrawnIds = new IntArrayList();
            isInBatch = true;
            session.beginBatch(arrivalNanos);
            try {
                int fieldOffset = 0;
                for (int offset = 0; offset < words.length; offset += 2) {
                    int routeId = words[offset];
                    int operation = words[offset + 1];
                    if (operation == PartitionSession.NEW_FIELDS) {
                        fieldOffset = offset + 2;
                        VerifiedFields.readFields(words, fieldOffset, route);
                        offset += VerifiedFields.getLength(words, fieldOffset);
                    }
                    if (operation == PartitionSession.WITHDRAWAL) {
                        withdrawRoute(session, routeId);
                        withdrawnIds.add(routeId);
                    } else if (operation >= 0) {
                        announceAlike(session, routeId, operation);
                    } else {
                        announceFields(session, routeId, words, fieldOffset);
                    }
                }
            } finally {
                session.endBatch();
                isInBatch = false;
            }
            int wordCount = words.length;
            returnVerdicts(() -> partition.finishChanges(wordCount, withdrawnIds));
            scheduleRetry(REFUSED_RETRY_DELAY_MILLIS);
            reportDroppedRoutes();
        } catch (RuntimeException e) {
            connection.executeInSession(() -> connection.handleFailure(e));
        }
    }

    private void withdrawRoute(VerifierSession target, int routeId) {
        target.withdraw(routeId);
        refusedRoutes.removeRoute(routeId);
        overflowIds.clear(routeId);
    }

    /** Announces {@link #route}, whose fields start at {@code fieldOffset}. It may replace a refused announcement of its id. */
    private void announceFields(VerifierSession target, int routeId, int[] words, int fieldOffset) {
        if (!refusedRoutes.isEmpty()) {
            refusedRoutes.removeRoute(routeId);
        }
        if (!tryAnnounce(target, routeId, route)) {
            keepRefusedRoute(routeId, words, fieldOffset);
        }
    }

    private void announceAlike(VerifierSession target, int routeId, int templateRouteId) {
        isTableFull = false;
        if (!target.announceAlike(routeId, templateRouteId)) {
            onVerdict(routeId, RouteTable.TABLE_FULL);
        }
        if (isTableFull) {
            keepOverflowRoute(routeId);
        }
    }

    /** Returns false if the verifier has no room to watch the route. */
    private boolean tryAnnounce(VerifierSession target, int routeId, Update fields) {
        isTableFull = false;
        target.announce(routeId, fields);
        return !isTableFull;
    }

    private void keepRefusedRoute(int routeId, int[] words, int fieldOffset) {
        int fieldEnd = fieldOffset + VerifiedFields.getLength(words, fieldOffset);
        if (!refusedRoutes.tryAddRoute(routeId, Arrays.copyOfRange(words, fieldOffset, fieldEnd))) {
            keepOverflowRoute(routeId);
        }
    }

    private void keepOverflowRoute(int routeId) {
        if (connection.keepsAttributes()) {
            overflowIds.set(routeId);
        } else {
            hasDroppedRoute = true;
        }
    }

    private void reportDroppedRoutes() {
        if (hasDroppedRoute) {
            hasDroppedRoute = false;
            connection.executeInSession(() -> connection.logWarning(
                    "routes past the limit of watched routes exceed the memory for retries, and have no verdict until"
                            + " the session is reset; give the node a larger heap"));
        }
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
            requestOverflowRoutes();
            return;
        }
        isRetryScheduled = false;
        if (session == null) {
            return;
        }
        try {
            boolean hasRoom = true;
            for (int count = 0; hasRoom && count < MAX_RETRY_ROUTE_COUNT && !refusedRoutes.isEmpty(); count++) {
                int routeId = refusedRoutes.rotateFirstRoute(route);
                hasRoom = tryAnnounce(session, routeId, route);
                if (hasRoom) {
                    refusedRoutes.removeRoute(routeId);
                }
            }
            finishRetry(hasRoom);
        } catch (RuntimeException e) {
            connection.executeInSession(() -> connection.handleFailure(e));
        }
    }

    private void requestOverflowRoutes() {
        int firstId = overflowIds.nextSetBit(nextOverflowId) < 0 ? 0 : nextOverflowId;
        IntArrayList routeIds = new IntArrayList();
        for (int routeId = overflowIds.nextSetBit(firstId);
                routeId >= 0 && routeIds.size() < MAX_RETRY_ROUTE_COUNT;
                routeId = overflowIds.nextSetBit(routeId + 1)) {
            routeIds.add(routeId);
        }
        connection.executeInSession(() -> partition.resendRoutes(routeIds));
    }

    /** {@code routesById} follows every change that was made before it was read, and precedes all later ones. */
    void retryOverflowRoutes(Int2ObjectMap<Update> routesById) {
        isRetryScheduled = false;
        try {
            boolean hasRoom = true;
            for (int routeId : routesById.keySet()) {
                if (hasRoom && session != null && overflowIds.get(routeId)) {
                    hasRoom = tryAnnounce(session, routeId, routesById.get(routeId));
                    overflowIds.set(routeId, !hasRoom);
                    nextOverflowId = routeId + 1;
                }
            }
            finishRetry(hasRoom);
        } catch (RuntimeException e) {
            connection.executeInSession(() -> connection.handleFailure(e));
        }
    }

    private void finishRetry(boolean hasRoom) {
        returnVerdicts(() -> {});
        scheduleRetry(hasRoom ? ACCEPTED_RETRY_DELAY_MILLIS : REFUSED_RETRY_DELAY_MILLIS);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void onVerdict(long routeId, Result result) {
        isTableFull |= result == RouteTable.TABLE_FULL;
        verdicts.add((int) routeId);
        verdicts.add(RouteVerdict.encodeForStore(result));
        if (result.leakProven) {
            verdicts.add(RouteVerdict.findLeaker(result, partition.getRole((int) routeId)));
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
        partition.getStore((int) routeId).getPrefixes().readPrefix(partition.getIndex((int) routeId), target);
    }

    private void returnVerdicts(Runnable completion) {
        int[] words = PartitionSession.takeWords(verdicts);
        connection.executeInSession(() -> {
            partition.handleVerdicts(words);
            completion.run();
            connection.scheduleBurstEnd();
        });
    }

    void close() {
        refusedRoutes.clear();
        overflowIds.clear();
        if (session != null) {
            session.close();
        }
    }
}
