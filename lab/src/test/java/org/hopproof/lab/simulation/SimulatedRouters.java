package org.hopproof.lab.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.lab.history.Promise;
import org.hopproof.lab.history.ResultKind;
import org.hopproof.lab.workload.Workload;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;

/** Keeps the first {@link #WATCHED_COUNT} updates watched, verifies the others at random, and records every result. */
final class SimulatedRouters {
    static final int WATCHED_COUNT = 600;

    private record Request(int updateIndex, int sentMillis) {}

    private final SimulatedCluster cluster;
    private final Workload updates;
    private final HistoryWriter history;
    private final Map<Integer, Router> routers = new TreeMap<>();
    private long nextRequestId = WATCHED_COUNT;

    SimulatedRouters(SimulatedCluster cluster, Workload updates, HistoryWriter history) {
        this.cluster = cluster;
        this.updates = updates;
        this.history = history;
        cluster.simulator.repeatAction(() -> 10, this::sendUpdate);
    }

    private void sendUpdate() {
        int index = cluster.simulator.random.nextInt(WATCHED_COUNT, updates.getSize());
        int asn = updates.getVerifier(index);
        if (cluster.getHost(asn).isResponsive()) {
            routers.computeIfAbsent(asn, Router::new).submitUpdate(nextRequestId++, index);
        }
    }

    /** Ends the sessions of a host that has crashed. */
    void disconnectRouters(SimulatedHost host) {
        routers.keySet().removeIf(asn -> cluster.getHost(asn).equals(host));
        for (int index = 0; index < WATCHED_COUNT; index++) {
            if (cluster.getHost(updates.getVerifier(index)).equals(host)) {
                recordPush(index, Result.refuse(Reason.UNREACHABLE, null));
            }
        }
    }

    void recordMissingResults() {
        routers.values().stream()
                .flatMap(router -> router.requests.values().stream())
                .filter(request -> cluster.getHistoryMillis() - request.sentMillis > VerifierSession.TIME_LIMIT_MILLIS)
                .forEach(request -> history.writeEvent(
                        new Event.Failure(Promise.PROGRESS, request.sentMillis, request + " has no result")));
    }

    private void recordPush(int updateIndex, Result result) {
        history.getResults().writeResult(ResultKind.PUSH, updateIndex, cluster.getHistoryMillis(), 0, result);
    }

    private final class Router implements VerdictListener {
        final Map<Long, Request> requests = new HashMap<>();
        final Verifier verifier;
        final VerifierSession session;

        Router(int asn) {
            verifier = cluster.getHost(asn).createVerifier(asn);
            session = verifier.openSession(this);
            IntStream.range(0, WATCHED_COUNT)
                    .filter(index -> updates.getVerifier(index) == asn)
                    .forEach(index -> submitUpdate(index, index));
        }

        void submitUpdate(long requestId, int updateIndex) {
            Update update = new Update();
            updates.readUpdate(updateIndex, update);
            requests.put(requestId, new Request(updateIndex, cluster.getHistoryMillis()));
            verifier.getEventLoop()
                    .execute(
                            updateIndex < WATCHED_COUNT
                                    ? () -> session.announce(requestId, update)
                                    : () -> session.verify(requestId, update, false));
        }

        @Override
        public void onVerdict(long requestId, Result result) {
            Request request = requests.remove(requestId);
            int nowMillis = cluster.getHistoryMillis();
            if (request == null) {
                history.writeEvent(
                        new Event.Failure(Promise.PROGRESS, nowMillis, "request " + requestId + " has two results"));
                return;
            }
            ResultKind kind = requestId < WATCHED_COUNT ? ResultKind.ANNOUNCE : ResultKind.VERIFY;
            history.getResults()
                    .writeResult(kind, request.updateIndex, request.sentMillis, nowMillis - request.sentMillis, result);
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            recordPush((int) routeId, result);
        }
    }
}
