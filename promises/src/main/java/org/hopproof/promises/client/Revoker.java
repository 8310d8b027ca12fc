package org.hopproof.promises.client;

import static org.hopproof.promises.client.Tasks.getTimeMs;
import static org.hopproof.promises.client.Tasks.retryUntilTrue;
import static org.hopproof.promises.client.Tasks.sleepUntil;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.hopproof.promises.client.StreamCodec.Update;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Topology;

/** Grants and revokes one querier's access to the live answers of {@link Topology#OUTSIDER}, on a random host each time. */
final class Revoker {
    private static final long GRANT_MS = 5000;

    /** Longer than a pause of 35 s, so that a host can resume during a revocation that it has not received. */
    private static final long REVOCATION_MS = 40_000;

    private final int querier;
    private final Supplier<Operator> operatorSource;
    private final Consumer<Event> history;
    private final LinkTokens tokens = new LinkTokens();

    Revoker(int querier, Supplier<Operator> operatorSource, Consumer<Event> history) {
        this.querier = querier;
        this.operatorSource = operatorSource;
        this.history = history;
    }

    Update createProbe() {
        return new Update(
                Event.Request.GUESS,
                List.of(Topology.OUTSIDER, Topology.PROBE_SUBJECT),
                tokens.getFirstHalf(Topology.OUTSIDER, Topology.PROBE_SUBJECT),
                true,
                getTimeMs());
    }

    /** Returns at {@code endMs}. */
    void revokeRepeatedly(long endMs) throws Exception {
        Tasks tokenReader = new Tasks();
        if (querier == Topology.BLOCKED_QUERIER) {
            // The blocked querier follows the token rotations, so that only the block refuses it.
            tokenReader.repeatTask(1000, this::readTokens);
        }
        while (getTimeMs() < endMs) {
            grantAccess();
            Thread.sleep(GRANT_MS);
            retryUntilTrue(() -> getTimeMs() >= endMs || revokeAccess(endMs));
        }
        tokenReader.stopAll();
    }

    private boolean readTokens() throws InterruptedException {
        Operator.Response response = operatorSource.get().sendRequest("GET", "tokens", null);
        tokens.addTokens(response.body());
        return response.status() == 200;
    }

    /** Retries on the same host: an unanswered request to another one could arrive after the next block, and end it. */
    private void grantAccess() throws Exception {
        Operator operator = operatorSource.get();
        retryUntilTrue(() -> querier == Topology.BLOCKED_QUERIER
                ? operator.sendRequest("POST", "budget/unblock", Map.of("querier", querier))
                                .status()
                        == 200
                : readTokens());
    }

    private boolean revokeAccess(long endMs) throws InterruptedException {
        Operator operator = operatorSource.get();
        long sentMs = getTimeMs();
        Operator.Response response = querier == Topology.BLOCKED_QUERIER
                ? operator.sendRequest("POST", "budget/block", Map.of("querier", querier))
                : operator.sendRequest("POST", "tokens/rotate", Map.of("overlap_seconds", 0));
        if (response.status() != 200) {
            return false;
        }
        long receivedMs = getTimeMs();
        sleepUntil(Math.min(receivedMs + REVOCATION_MS, endMs));
        history.accept(new Event.Revocation(operator.getHost(), querier, sentMs, receivedMs, getTimeMs()));
        return true;
    }
}
