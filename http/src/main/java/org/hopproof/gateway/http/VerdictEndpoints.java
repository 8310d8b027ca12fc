package org.hopproof.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.format.JsonValues;
import org.hopproof.gateway.format.ResultJson;
import org.hopproof.gateway.input.PastedText;
import org.hopproof.node.host.Host;
import org.hopproof.node.host.Node;
import org.hopproof.node.store.Access;

/** Verifies one path or a batch, and reports the leaks that any session of a network has found. Thread-safe. */
final class VerdictEndpoints implements AutoCloseable {
    private static final int MAX_BATCH_COUNT = 8;
    private static final int MAX_EVENT_STREAM_COUNT = 16;

    /** The number of leaks that a host keeps without a subscriber, divided among its networks. */
    private static final int IDLE_LEAK_COUNT = 1 << 15;

    private static final int MIN_IDLE_LEAK_COUNT = 10;

    private record NetworkState(LeakHistory leaks, Semaphore batchPermits, Semaphore eventStreamPermits) {}

    private final AtomicLong spooledBytes = new AtomicLong();
    private final Executor workers;
    private final Map<Node, NetworkState> states;

    VerdictEndpoints(Host host, Executor workers) {
        this.workers = workers;
        int leakCapacity = Math.max(
                MIN_IDLE_LEAK_COUNT,
                IDLE_LEAK_COUNT / Math.max(1, host.getNodes().size()));
        states = host.getNodes().stream()
                .collect(Collectors.toUnmodifiableMap(
                        node -> node,
                        node -> new NetworkState(
                                new LeakHistory(node.getAsn(), leakCapacity, host.getClock()),
                                new Semaphore(MAX_BATCH_COUNT),
                                new Semaphore(MAX_EVENT_STREAM_COUNT))));
        states.forEach((node, state) -> node.getVerifier().addLeakListener(state.leaks()));
    }

    void addTo(Dispatcher dispatcher) {
        dispatcher.addEndpoint(new Endpoint(HttpMethod.GET, "verify", Access.ROUTER, this::verifyPathText));
        dispatcher.addEndpoint(new Endpoint(HttpMethod.POST, "verify", Access.ROUTER, this::verifyBody));
        dispatcher.addOperation(HttpMethod.POST, "batch", Access.ROUTER, this::openBatch);
        dispatcher.addOperation(HttpMethod.GET, "events", Access.ROUTER, this::openEvents);
    }

    long getLeakCount(Node node) {
        return getState(node).leaks().getLeakCount();
    }

    private NetworkState getState(Node node) {
        return Objects.requireNonNull(states.get(node));
    }

    private CompletableFuture<JsonNode> verifyPathText(ApiRequest request) {
        Query query = request.getQuery();
        query.checkNames("path", "role", "evidence");
        String path = query.findText("path");
        if (path == null) {
            throw new BadInputException("query parameter path is missing; expected a form such as path=64502,64501");
        }
        UpdateDefaults defaults = UpdateDefaults.read(request.getNode().getAsn(), query);
        Update update = PastedText.parseRoute(path);
        update.role = update.role == Role.UNSPECIFIED ? defaults.role() : update.role;
        return verifyUpdate(request.getNode(), update, defaults.withEvidence());
    }

    private CompletableFuture<JsonNode> verifyBody(ApiRequest request) {
        request.getQuery().checkNames("role", "evidence");
        UpdateDefaults defaults = UpdateDefaults.read(request.getNode().getAsn(), request.getQuery());
        Update update = defaults.parseUpdate(request.getBody(), 0, request.getBody().length);
        return verifyUpdate(request.getNode(), update, defaults.withEvidence());
    }

    private CompletableFuture<JsonNode> verifyUpdate(Node node, Update update, boolean withEvidence) {
        Result[] results = new Result[1];
        return Verification.verifyAll(node.getVerifier(), new Update[] {update}, results, withEvidence)
                .thenApplyAsync(
                        ignored -> JsonValues.buildObject(generator -> {
                            ResultJson.writeFields(generator, results[0]);
                            ResultJson.writeExplanationFields(generator, results[0], update.role);
                        }),
                        workers);
    }

    private Exchange openBatch(Node node, Access access, Query query, HttpConnection connection) throws ApiException {
        query.checkNames("role", "evidence");
        BatchPipeline pipeline = new BatchPipeline(
                node.getVerifier(),
                UpdateDefaults.read(node.getAsn(), query),
                workers,
                connection.getChannel().alloc());
        Semaphore permits = getState(node).batchPermits();
        acquirePermit(node, permits, MAX_BATCH_COUNT + " batches");
        return new BatchExchange(connection, pipeline, spooledBytes, permits::release);
    }

    private Exchange openEvents(Node node, Access access, Query query, HttpConnection connection) throws ApiException {
        query.checkNames("recent", "follow");
        int recentCount = query.getCount("recent", 0, LeakHistory.SUBSCRIBED_CAPACITY);
        boolean isFollowing = query.findText("follow") == null || query.getFlag("follow");
        NetworkState state = getState(node);
        acquirePermit(node, state.eventStreamPermits(), MAX_EVENT_STREAM_COUNT + " event streams");
        return new EventExchange(
                connection, state.leaks(), recentCount, isFollowing, state.eventStreamPermits()::release);
    }

    private static void acquirePermit(Node node, Semaphore permits, String limit) throws ApiException {
        if (!permits.tryAcquire()) {
            throw new ApiException(
                    HttpResponseStatus.TOO_MANY_REQUESTS,
                    Asn.format(node.getAsn()) + " has reached the limit of " + limit + " at a time");
        }
    }

    @Override
    public void close() {
        states.forEach((node, state) -> node.getVerifier().removeLeakListener(state.leaks()));
    }
}
