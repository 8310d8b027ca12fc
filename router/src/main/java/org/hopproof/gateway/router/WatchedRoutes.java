package org.hopproof.gateway.router;

import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.node.verifier.VerdictListener;
import org.hopproof.node.verifier.Verifier;
import org.hopproof.node.verifier.VerifierSession;

/**
 * One peer's routes in a verifier session, identified by their {@link RouteTable} indices. It counts the routes and
 * those without a first verdict against the limits of their connection.
 *
 * <p>Runs on the verifier's event loop only.
 */
public final class WatchedRoutes {
    private final RouteTable table = new RouteTable();
    private final RouterConnection connection;
    private final VerifierSession session;

    /** 0 for a route that has its first verdict. */
    private byte[] pendingWeights = new byte[16];

    private int pendingWeight;
    private long lastPathHash;

    /** {@code listener} receives first verdicts and changes alike through {@link VerdictListener#onVerdict}. */
    public WatchedRoutes(Verifier verifier, RouterConnection connection, VerdictListener listener) {
        this.connection = connection;
        session = verifier.openSession(new VerdictListener() {
            @Override
            public void onVerdict(long index, Result result) {
                setPendingWeight((int) index, (byte) 0);
                listener.onVerdict(index, result);
            }

            @Override
            public void onVerdictChange(long index, Result result) {
                listener.onVerdict(index, result);
            }

            @Override
            public void onFlush() {
                connection.resumeIfDrained();
                listener.onFlush();
            }
        });
    }

    /** Returns the table for lookups. Routes are added and removed only through this class. */
    public RouteTable getTable() {
        return table;
    }

    /** Returns the index of the route, which is added if it is new. */
    public int addRoute(Update route, int pathId) {
        int index = table.find(route, pathId);
        if (index == RouteTable.ABSENT) {
            index = table.add(route, pathId);
            connection.routeCount++;
            if (index == pendingWeights.length) {
                pendingWeights = Arrays.copyOf(pendingWeights, 2 * index);
            }
        }
        return index;
    }

    /** Verifies and watches {@code route}, replacing the path at {@code index}. The verdict may come during the call. */
    public void watchRoute(int index, Update route) {
        long pathHash = table.hashContent(route);
        setPendingWeight(index, pathHash == lastPathHash ? 1 : RouterConnection.NEW_PATH_WEIGHT);
        lastPathHash = pathHash;
        session.announce(index, route);
    }

    /** Ends the verdicts for {@code index}, which stays reserved until {@link #removeRoute}. */
    public void unwatchRoute(int index) {
        setPendingWeight(index, (byte) 0);
        session.withdraw(index);
    }

    public void removeRoute(int index) {
        table.remove(index);
        connection.routeCount--;
    }

    private void setPendingWeight(int index, byte weight) {
        pendingWeight += weight - pendingWeights[index];
        connection.pendingWeight += weight - pendingWeights[index];
        pendingWeights[index] = weight;
    }

    /** Drops all routes. The instance must not be used afterwards. */
    public void close() {
        session.close();
        connection.pendingWeight -= pendingWeight;
        connection.routeCount -= table.getSize();
    }
}
