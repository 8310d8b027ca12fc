package org.hopproof.gateway.router;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.bgp.message.TestMessages;
import org.hopproof.node.verifier.VerdictListener;
import org.hopproof.node.verifier.Verifier;
import org.hopproof.node.verifier.VerifierSession;

/** Records watched routes, and reports verdicts only when a test calls {@link #reportVerdicts}. */
public final class ManualVerifier implements Verifier {
    /** Every route announced so far. */
    public final List<Update> announcements = new ArrayList<>();

    private final List<Session> sessions = new CopyOnWriteArrayList<>();
    private final EventLoop eventLoop;

    public ManualVerifier(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    private final class Session implements VerifierSession {
        final VerdictListener listener;
        final Map<Long, Update> routes = new LinkedHashMap<>();
        final Map<Long, Verdict> reportedVerdicts = new LinkedHashMap<>();

        Session(VerdictListener listener) {
            this.listener = listener;
        }

        @Override
        public void verify(long requestId, Update update, boolean withEvidence) {
            throw new AssertionError("routers only announce");
        }

        @Override
        public void announce(long routeId, Update update) {
            withdraw(routeId);
            routes.put(routeId, update.copy());
            announcements.add(update.copy());
        }

        @Override
        public void setTimeLimit(int millis) {}

        @Override
        public void withdraw(long routeId) {
            routes.remove(routeId);
            reportedVerdicts.remove(routeId);
        }

        @Override
        public void close() {
            sessions.remove(this);
        }
    }

    public void reportVerdicts(Verdict verdict) {
        Result result = new Result();
        result.verdict = verdict;
        reportVerdicts(result);
    }

    /** Gives every watched route {@code result}, as its first verdict or as a change. */
    public void reportVerdicts(Result result) {
        for (Session session : sessions) {
            for (long routeId : session.routes.keySet()) {
                Verdict previous = session.reportedVerdicts.put(routeId, result.verdict);
                if (previous == null) {
                    session.listener.onVerdict(routeId, result);
                } else if (previous != result.verdict) {
                    session.listener.onVerdictChange(routeId, result);
                }
            }
            session.listener.onFlush();
        }
    }

    public List<String> getWatchedRoutes() {
        return sessions.stream()
                .flatMap(session -> session.routes.values().stream())
                .map(TestMessages::describeRoute)
                .toList();
    }

    @Override
    public EventLoop getEventLoop() {
        return eventLoop;
    }

    @Override
    public VerifierSession openSession(VerdictListener listener) {
        Session session = new Session(listener);
        sessions.add(session);
        return session;
    }

    @Override
    public void addLeakListener(LeakListener listener) {
        throw new AssertionError("routers do not listen for leaks");
    }

    @Override
    public void removeLeakListener(LeakListener listener) {
        throw new AssertionError("routers do not listen for leaks");
    }

    @Override
    public CompletableFuture<Preview> previewPolicy(Policy proposed, int maxChangeCount) {
        throw new AssertionError("routers do not preview policies");
    }
}
