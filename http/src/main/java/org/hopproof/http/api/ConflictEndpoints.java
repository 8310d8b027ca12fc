package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.prover.Prover;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.StateDifferences;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.jspecify.annotations.Nullable;

/** Compares and resolves two records of which neither includes the other, as after a forced recovery of the log. */
final class ConflictEndpoints {
    /** Both lists are empty for a secret. */
    record Difference(String field, List<String> onlyHost, List<String> onlyLog) {}

    record Comparison(long asn, String state, List<Difference> differences) {}

    record ResolutionBody(@Nullable String keep) {}

    record Resolution(long asn, int epoch, long version) {}

    enum Side {
        HOST,
        LOG
    }

    private ConflictEndpoints() {}

    static List<Endpoint> createEndpoints() {
        return List.of(
                new Endpoint(HttpMethod.GET, "conflict", Access.OPERATOR, ConflictEndpoints::compareRecords),
                new Endpoint(HttpMethod.POST, "conflict/resolve", Access.OPERATOR, ConflictEndpoints::resolveConflict));
    }

    private static Comparison compareRecords(ApiRequest request) {
        request.getQuery().checkNames();
        Prover prover = request.getNode().getProver();
        StateView view = prover.getView();
        NetworkState cached = view.cached();
        NetworkState logged = view.conflicting();
        return new Comparison(
                Asn.toLong(prover.getAsn()),
                Labels.format(prover.getStatus().state()),
                cached == null || logged == null
                        ? List.of()
                        : StateDifferences.compareRecords(cached, logged).stream()
                                .map(entry -> new Difference(entry.field(), entry.onlyCached(), entry.onlyLogged()))
                                .toList());
    }

    private static CompletableFuture<Resolution> resolveConflict(ApiRequest request) throws IOException {
        request.getQuery().checkNames();
        String keep = request.readBody(ResolutionBody.class).keep();
        if (keep == null) {
            throw new BadInputException("request body: keep is missing; expected host or log");
        }
        Prover prover = request.getNode().getProver();
        // The log's record may have other credentials, so this change does not check the request's again.
        Change resolution = Change.resolveConflict(Labels.parse(Side.class, "keep", keep) == Side.HOST);
        return prover.submitChange(resolution.andThen(Change.of((state, context) -> {
                    request.checkCaller();
                    return state;
                })))
                .thenApplyAsync(receipt ->
                        new Resolution(Asn.toLong(prover.getAsn()), receipt.epoch(), receipt.policyVersion()));
    }
}
