package org.hopproof.http.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.jspecify.annotations.Nullable;

/** The privacy budget and the link tokens. Both reveal neighbors, so all of it needs the operator's credential. */
final class BudgetEndpoints {
    record QuerierBody(@Nullable JsonNode querier) {}

    record RotationBody(@Nullable Long overlapSeconds) {}

    record RotationResult(long asn, @Nullable String overlapEnd, boolean isRepetition, boolean replicated) {}

    @FunctionalInterface
    private interface BudgetChange {
        Change createChange(ApiRequest request) throws IOException;
    }

    private BudgetEndpoints() {}

    static List<Endpoint> createEndpoints() {
        return List.of(
                new Endpoint(HttpMethod.GET, "budget", Access.OPERATOR, BudgetEndpoints::readBudget),
                createEndpoint(HttpMethod.POST, "budget/reset", request -> Ledgers.resetBudget()),
                createEndpoint(
                        HttpMethod.POST,
                        "budget/block",
                        request -> AccessChanges.setBlocked(readQuerier(request), true)),
                createEndpoint(
                        HttpMethod.POST,
                        "budget/unblock",
                        request -> AccessChanges.setBlocked(readQuerier(request), false)),
                createEndpoint(
                        HttpMethod.PUT,
                        "budget/settings",
                        request -> AccessChanges.setLimits(request.readBody(BudgetSettings.class))),
                createEndpoint(HttpMethod.PATCH, "budget/settings", BudgetEndpoints::patchLimits),
                createEndpoint(HttpMethod.DELETE, "budget/settings", request -> AccessChanges.setLimits(null)),
                new Endpoint(HttpMethod.GET, "tokens", Access.OPERATOR, BudgetEndpoints::exportTokens),
                new Endpoint(HttpMethod.POST, "tokens/rotate", Access.OPERATOR, BudgetEndpoints::rotateTokenKey));
    }

    /** Returns an endpoint that responds with the report once the log has acknowledged {@code change}. */
    private static Endpoint createEndpoint(HttpMethod method, String path, BudgetChange change) {
        return new Endpoint(method, path, Access.OPERATOR, request -> {
            request.getQuery().checkNames(ApiRequest.FORCE);
            return request.submitChange(change.createChange(request))
                    .thenApply(receipt -> createReport(request).put("replicated", true));
        });
    }

    /** A field that the body omits keeps its value, and a null one gets its default. */
    private static Change patchLimits(ApiRequest request) throws IOException {
        BudgetSettings given = request.readBody(BudgetSettings.class);
        JsonNode body = request.readBody(JsonNode.class);
        return AccessChanges.editLimits(current -> new BudgetSettings(
                (body.has("guess_limit") ? given : current).guessLimit(),
                (body.has("querier_guess_limit") ? given : current).querierGuessLimit(),
                (body.has("disclosure_limit") ? given : current).disclosureLimit(),
                (body.has("open_peerings") ? given : current).openPeerings()));
    }

    private static ObjectNode readBudget(ApiRequest request) {
        request.getQuery().checkNames(ApiRequest.ALLOW_OUTDATED);
        request.getRecord();
        return createReport(request);
    }

    private static ObjectNode createReport(ApiRequest request) {
        return request.getNode().getBudget().createReport().toJson();
    }

    /** They have second halves only while sealing is enabled, since a verifier that sees both halves sends a lookup first. */
    private static LinkTokenList exportTokens(ApiRequest request) {
        request.getQuery().checkNames(ApiRequest.ALLOW_OUTDATED);
        NetworkState state = request.getRecordWithPolicy();
        return request.getNode()
                .getBudget()
                .exportLinkTokens(States.getPolicy(state).getNeighbors(), state.getIsSealingEnabled());
    }

    private static int readQuerier(ApiRequest request) throws IOException {
        JsonNode querier = request.readBody(QuerierBody.class).querier();
        if (querier == null) {
            throw new BadInputException("request body: querier is missing");
        }
        return JsonValues.readAsn("querier", querier);
    }

    private static CompletableFuture<RotationResult> rotateTokenKey(ApiRequest request) throws IOException {
        request.getQuery().checkNames(ApiRequest.FORCE);
        Long overlapSeconds = request.getBody().length == 0
                ? null
                : request.readBody(RotationBody.class).overlapSeconds();
        Duration overlap = overlapSeconds == null ? Budget.DEFAULT_OVERLAP : Duration.ofSeconds(overlapSeconds);
        Change rotation =
                AccessChanges.rotateTokenKeyOnce(overlap, request.getQuery().getFlag(ApiRequest.FORCE));
        // An update runs again if another write gets in first. The last run gives the result.
        AtomicBoolean isRepetition = new AtomicBoolean();
        Change.Update update = (state, context) -> {
            NetworkState rotated = rotation.update().apply(state, context);
            isRepetition.set(rotated.getBudget().equals(state.getBudget()));
            return rotated;
        };
        return request.submitChange(Change.of(update)).thenApply(receipt -> {
            LinkTokenList tokens = request.getNode().getBudget().exportLinkTokens(new int[0], false);
            return new RotationResult(tokens.asn(), tokens.overlapEnd(), isRepetition.get(), true);
        });
    }
}
