package org.hopproof.http.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.store.Access;
import org.jspecify.annotations.Nullable;

/** The privacy budget and the link tokens. Both reveal neighbors, so all of it needs the operator's credential. */
final class BudgetEndpoints {
    record QuerierBody(@Nullable JsonNode querier) {}

    record RotationBody(@Nullable Long overlapSeconds) {}

    record RotationResult(long asn, @Nullable String overlapEnd, boolean replicated) {}

    @FunctionalInterface
    private interface BudgetChange {
        CompletableFuture<?> apply(Budget budget, ApiRequest request) throws IOException;
    }

    private BudgetEndpoints() {}

    static List<Endpoint> createEndpoints() {
        return List.of(
                new Endpoint(
                        HttpMethod.GET,
                        "budget",
                        Access.OPERATOR,
                        request -> getBudget(request).createReport().toJson()),
                createChange(HttpMethod.POST, "budget/reset", (budget, request) -> budget.reset()),
                createChange(
                        HttpMethod.POST,
                        "budget/block",
                        (budget, request) -> budget.setBlocked(readQuerier(request), true)),
                createChange(
                        HttpMethod.POST,
                        "budget/unblock",
                        (budget, request) -> budget.setBlocked(readQuerier(request), false)),
                createChange(
                        HttpMethod.PUT,
                        "budget/settings",
                        (budget, request) -> budget.setSettings(request.readBody(BudgetSettings.class))),
                createChange(HttpMethod.DELETE, "budget/settings", (budget, request) -> budget.setSettings(null)),
                new Endpoint(
                        HttpMethod.GET,
                        "tokens",
                        Access.OPERATOR,
                        request -> getProver(request).exportLinkTokens()),
                new Endpoint(HttpMethod.POST, "tokens/rotate", Access.OPERATOR, BudgetEndpoints::rotateTokenKey));
    }

    /** Returns an endpoint that responds with the report once {@code change} is durable. */
    private static Endpoint createChange(HttpMethod method, String path, BudgetChange change) {
        return new Endpoint(method, path, Access.OPERATOR, request -> {
            Budget budget = getBudget(request);
            return change.apply(budget, request)
                    .thenApplyAsync(ignored -> budget.createReport()
                            .toJson()
                            .put("replicated", getProver(request).isReplicated()));
        });
    }

    private static Budget getBudget(ApiRequest request) {
        return getProver(request).getBudget();
    }

    private static Prover getProver(ApiRequest request) {
        request.getQuery().checkNames();
        return request.getNode().getProver();
    }

    private static int readQuerier(ApiRequest request) throws IOException {
        JsonNode querier = request.readBody(QuerierBody.class).querier();
        if (querier == null) {
            throw new BadInputException("request body: querier is missing");
        }
        return JsonValues.readAsn("querier", querier);
    }

    private static CompletableFuture<RotationResult> rotateTokenKey(ApiRequest request) throws IOException {
        Budget budget = getBudget(request);
        Long overlapSeconds = request.getBody().length == 0
                ? null
                : request.readBody(RotationBody.class).overlapSeconds();
        Duration overlap = overlapSeconds == null ? Budget.DEFAULT_OVERLAP : Duration.ofSeconds(overlapSeconds);
        return budget.rotateTokenKey(overlap).thenApply(ignored -> {
            LinkTokenList tokens = budget.exportLinkTokens(new int[0], false);
            return new RotationResult(
                    tokens.asn(), tokens.overlapEnd(), getProver(request).isReplicated());
        });
    }
}
