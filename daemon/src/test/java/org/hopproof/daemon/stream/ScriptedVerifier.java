package org.hopproof.daemon.stream;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierClient;
import org.hopproof.verifier.VerifierSession;

/**
 * Echoes each path followed by its own ASN as Valid, except that it never answers for {@link #SILENT_ASN} and throws for
 * {@link #FAILING_ASN}.
 */
final class ScriptedVerifier implements Verifier {
    static final int SILENT_ASN = 666;
    static final int FAILING_ASN = 667;

    /** The time by which each request advances the server's clock. */
    volatile long requestNanos;

    volatile boolean hasSpareCapacity = true;

    /** Whether each watched route counts as a leak. */
    volatile boolean watchesLeaks;

    /** The withdrawals of watched routes. */
    final AtomicLong withdrawalCount = new AtomicLong();

    final AtomicLong connectedCount = new AtomicLong();
    final AtomicLong refusalCount = new AtomicLong();
    private final AtomicLong clockNanos;
    private final int asn;
    private final List<EventLoop> eventLoops;
    private final List<Session> sessions = new CopyOnWriteArrayList<>();

    ScriptedVerifier(int asn, List<EventLoop> eventLoops, AtomicLong clockNanos) {
        this.clockNanos = clockNanos;
        this.asn = asn;
        this.eventLoops = eventLoops;
    }

    int getOpenSessionCount() {
        return sessions.size();
    }

    /** Pushes Invalid for every watched route, {@code repeatCount} times, and returns the number of routes. */
    int invalidateRoutes(int repeatCount) throws Exception {
        int routeCount = 0;
        for (Session session : sessions) {
            routeCount += session.eventLoop
                    .submit(() -> {
                        session.routes.forEach((routeId, result) -> {
                            result.verdict = Verdict.INVALID;
                            for (int count = 0; count < repeatCount; count++) {
                                session.listener.onVerdictChange(routeId, result);
                            }
                        });
                        return session.routes.size();
                    })
                    .get();
        }
        return routeCount;
    }

    /** Sets or clears the stale mark of each session that accepts it, and returns their number. */
    long setStaleMark(boolean isSet) {
        List<Session> accepting = sessions.stream()
                .filter(session -> session.listener.acceptsStaleMark())
                .toList();
        accepting.forEach(session -> session.eventLoop.execute(() -> session.listener.onStaleMark(isSet)));
        return accepting.size();
    }

    void abortSessions() {
        sessions.forEach(
                session -> session.eventLoop.execute(() -> session.listener.onSessionAbort("a planted cause")));
    }

    private Result createEcho(Update update) {
        if (update.path[0] == FAILING_ASN) {
            throw new OutOfMemoryError("a planted failure");
        }
        Result result = new Result();
        result.reset(update.pathLength);
        result.verdict = Verdict.VALID;
        result.reason = Reason.NONE;
        for (int hop = 0; hop < update.pathLength; hop++) {
            result.asns[hop] = update.path[hop];
            result.setHop(hop, HopType.UP, Answer.PROVIDER, 1, Answer.NONE, 0);
        }
        result.asns[update.pathLength] = asn;
        return result;
    }

    @Override
    public EventLoop getEventLoop() {
        return eventLoops.get(0);
    }

    @Override
    public List<EventLoop> getEventLoops() {
        return eventLoops;
    }

    @Override
    public VerifierSession openSession(VerdictListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public VerifierClient createClient(String name) {
        return (eventLoop, listener) -> {
            Session session = new Session(eventLoop, listener);
            sessions.add(session);
            return session;
        };
    }

    @Override
    public void setClientConnected(String name, boolean isConnected) {
        connectedCount.addAndGet(isConnected ? 1 : -1);
    }

    @Override
    public CompletableFuture<Preview> previewPolicy(Policy proposed, int maxChangeCount) {
        throw new UnsupportedOperationException();
    }

    private final class Session implements VerifierSession {
        private final VerdictListener listener;
        private final Map<Long, Result> routes = new HashMap<>();

        private final EventLoop eventLoop;
        private boolean isInBatch;

        Session(EventLoop eventLoop, VerdictListener listener) {
            this.eventLoop = eventLoop;
            this.listener = listener;
        }

        @Override
        public void verify(long requestId, Update update, boolean withEvidence) {
            if (!eventLoop.inEventLoop() || !isInBatch) {
                throw new IllegalStateException("a session was used outside its event loop or outside a batch");
            }
            clockNanos.addAndGet(requestNanos);
            if (update.path[0] != SILENT_ASN) {
                listener.onVerdict(requestId, createEcho(update));
            }
        }

        @Override
        public void announce(long routeId, Update update) {
            routes.put(routeId, createEcho(update));
            verify(routeId, update, false);
        }

        @Override
        public void beginBatch(long arrivalNanos) {
            isInBatch = true;
        }

        @Override
        public void endBatch() {
            isInBatch = false;
        }

        @Override
        public void withdraw(long routeId) {
            withdrawalCount.addAndGet(routes.remove(routeId) == null ? 0 : 1);
        }

        @Override
        public boolean hasLeak(long routeId) {
            return watchesLeaks && routes.containsKey(routeId);
        }

        @Override
        public boolean hasSpareCapacity() {
            return hasSpareCapacity;
        }

        @Override
        public void countRefusal(boolean isWatched) {
            refusalCount.incrementAndGet();
        }

        @Override
        public void close() {
            sessions.remove(this);
        }
    }
}
