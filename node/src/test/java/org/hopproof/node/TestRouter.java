package org.hopproof.node;

import static org.hopproof.net.Polling.waitUntil;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;

/** A session that remembers the newest result of each watched route. */
final class TestRouter implements VerdictListener {
    final Map<Long, Result> routes = new ConcurrentHashMap<>();
    final AtomicInteger changeCount = new AtomicInteger();
    private final Map<Long, CompletableFuture<Result>> requests = new ConcurrentHashMap<>();
    private final AtomicLong lastRequestId = new AtomicLong();
    private final TestFederation federation;
    private final Verifier verifier;
    private final VerifierSession session;

    TestRouter(TestFederation federation, int asn) {
        this.federation = federation;
        verifier = federation.getNode(asn).getVerifier();
        session = verifier.openSession(this);
    }

    void runOnSession(Consumer<VerifierSession> action) {
        verifier.getEventLoop().submit(() -> action.accept(session)).syncUninterruptibly();
    }

    Result verifyOnce(Update update, boolean withEvidence) {
        return verifyBurst(update, withEvidence, 1).get(0);
    }

    List<Result> verifyBurst(Update update, boolean withEvidence, int count) {
        List<CompletableFuture<Result>> futures =
                Stream.generate(CompletableFuture<Result>::new).limit(count).toList();
        Update tagged = federation.attachLinkTokens(update);
        runOnSession(open -> futures.forEach(future -> {
            long requestId = lastRequestId.decrementAndGet();
            requests.put(requestId, future);
            open.verify(requestId, tagged, withEvidence);
        }));
        return futures.stream()
                .map(future -> future.orTimeout(60, TimeUnit.SECONDS).join())
                .toList();
    }

    /** Repeats a request that a slow machine made miss its deadline. */
    Result verifyUpdate(Update update, boolean withEvidence) throws InterruptedException {
        Result[] result = new Result[1];
        waitUntil(() -> {
            result[0] = verifyOnce(update, withEvidence);
            return result[0].reason != Reason.TIMEOUT && result[0].reason != Reason.UNREACHABLE;
        });
        return result[0];
    }

    Result verifyPath(Role role, int... path) throws InterruptedException {
        return verifyUpdate(Update.of(role, path), false);
    }

    void announceRoute(long routeId, Role role, int... path) {
        runOnSession(open -> open.announce(routeId, federation.attachLinkTokens(Update.of(role, path))));
    }

    void waitForReason(long routeId, Reason reason) throws InterruptedException {
        waitUntil(() -> routes.containsKey(routeId) && routes.get(routeId).reason == reason);
    }

    @Override
    public void onVerdict(long requestId, Result result) {
        if (requestId < 0) {
            requests.remove(requestId).complete(result.copy());
        } else {
            routes.put(requestId, result.copy());
        }
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        changeCount.incrementAndGet();
        routes.put(routeId, result.copy());
    }
}
