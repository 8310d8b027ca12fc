package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.formats.evidence.EvidenceAudit;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.prover.store.Access;
import org.hopproof.verifier.Verification;

/** Verifies one path or a batch. These routes are not watched, so they are never listed as leaks. Thread-safe. */
final class VerdictEndpoints {
    private final Host host;
    private final LeakTracker leaks;
    private final WorkerPools workers;
    private final StreamLimit batches = new StreamLimit(8, "batches");
    private final AtomicLong spooledBytes = new AtomicLong();

    VerdictEndpoints(Host host, LeakTracker leaks, WorkerPools workers) {
        this.host = host;
        this.leaks = leaks;
        this.workers = workers;
    }

    void addTo(Dispatcher dispatcher) {
        dispatcher.addEndpoint(new Endpoint(HttpMethod.GET, "verify", Access.ROUTER, this::verifyParameter));
        dispatcher.addEndpoint(new Endpoint(HttpMethod.POST, "verify", Access.ROUTER, this::verifyBody));
        dispatcher.addOperation(HttpMethod.POST, "batch", Access.ROUTER, this::openBatch);
    }

    private CompletableFuture<JsonNode> verifyParameter(ApiRequest request) {
        request.getQuery().checkNames("path", "role", "evidence");
        String path = request.getQuery().findText("path");
        if (path == null) {
            throw new BadInputException("query parameter path is missing; expected a form such as path=64502,64501");
        }
        return verifyText(request, path);
    }

    private CompletableFuture<JsonNode> verifyBody(ApiRequest request) {
        request.getQuery().checkNames("role", "evidence", "text");
        byte[] body = request.getBody();
        if (body.length > LineSplitter.MAX_LINE_LENGTH) {
            throw new BadInputException(
                    "the update is longer than the limit of " + LineSplitter.MAX_LINE_LENGTH + " bytes");
        }
        if (request.getQuery().getFlag("text")) {
            return verifyText(request, new String(body, UTF_8));
        }
        UpdateDefaults defaults = UpdateDefaults.read(request.getNode().getAsn(), request.getQuery());
        return verifyUpdate(request, defaults.parseUpdate(body, 0, body.length), defaults.withEvidence());
    }

    private CompletableFuture<JsonNode> verifyText(ApiRequest request, String text) {
        UpdateDefaults defaults = UpdateDefaults.read(request.getNode().getAsn(), request.getQuery());
        return verifyUpdate(request, defaults.parseText(text), defaults.withEvidence());
    }

    private CompletableFuture<JsonNode> verifyUpdate(ApiRequest request, Update update, boolean withEvidence) {
        Node node = request.getNode();
        boolean mayBeListed = withEvidence && update.communityCount == 0;
        return (mayBeListed ? proveWithListedTokens(node, update) : fetchResult(node, update, withEvidence))
                .thenApplyAsync(
                        result -> explainResult(node, update, result), workers.getHandlerPool(request.getAccess()));
    }

    /**
     * Leaks are listed without their communities, which a sealed answer needs. If the route's own tokens prove no leak,
     * those that the node remembers from other routes may.
     */
    private CompletableFuture<Result> proveWithListedTokens(Node node, Update update) {
        return leaks.attachListedTokens(node, update)
                .thenCompose(route -> fetchResult(node, route, true)
                        .thenCompose(result -> result.leakProven || route.communityCount == 0
                                ? CompletableFuture.completedFuture(result)
                                : fetchResult(node, update, true)));
    }

    private static CompletableFuture<Result> fetchResult(Node node, Update update, boolean withEvidence) {
        Result[] results = new Result[1];
        return Verification.verifyAll(
                        node.getVerifier().getEventLoop(),
                        node.getVerifier().createClient("HTTP lookup"),
                        new Update[] {update},
                        results,
                        withEvidence)
                .thenApply(ignored -> results[0]);
    }

    private JsonNode explainResult(Node node, Update update, Result result) {
        return JsonValues.buildObject(generator -> {
            ResultJson.writeFields(generator, result);
            ResultJson.writeExplanationFields(generator, result, update.role);
            EvidenceAudit.writeContextFields(generator, node.getAsn(), update);
            generator.writeStringField(
                    "time",
                    Instant.ofEpochMilli(host.getClock().getWallMillis()).toString());
            ResultAdvice.writeFields(
                    generator,
                    result,
                    update.role,
                    node.getAsn(),
                    host.getMirror().getView().directory());
        });
    }

    private Exchange openBatch(Node node, Access access, Query query, HttpConnection connection) throws ApiException {
        query.checkNames("role", "evidence");
        BatchPipeline pipeline = new BatchPipeline(
                node.getVerifier(),
                node.getVerifier().createClient("HTTP batch"),
                UpdateDefaults.read(node.getAsn(), query),
                workers.getBatchPool(access),
                connection.getChannel().alloc());
        return new BatchExchange(connection, pipeline, spooledBytes, batches.acquirePermit(node.getAsn()));
    }
}
