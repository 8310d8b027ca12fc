package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hopproof.core.path.Asn;
import org.hopproof.prover.Prover;
import org.hopproof.prover.store.Access;

/** Changes what a network's commitments seal and claim. Each call commits a new epoch. */
final class CommitmentEndpoints {
    private record Acknowledgement(long asn, int epoch, boolean replicated) {}

    private CommitmentEndpoints() {}

    static List<Endpoint> createEndpoints() {
        return List.of(
                createChange("sealing/enable", prover -> prover.setSealing(true)),
                createChange("sealing/disable", prover -> prover.setSealing(false)),
                createChange("policy/reset-claim", Prover::resetProviderClaim));
    }

    private static Endpoint createChange(String path, Function<Prover, CompletableFuture<Integer>> change) {
        return new Endpoint(HttpMethod.POST, path, Access.OPERATOR, request -> {
            request.getQuery().checkNames();
            Prover prover = request.getNode().getProver();
            return change.apply(prover)
                    .thenApplyAsync(
                            epoch -> new Acknowledgement(Asn.toLong(prover.getAsn()), epoch, prover.isReplicated()));
        });
    }
}
