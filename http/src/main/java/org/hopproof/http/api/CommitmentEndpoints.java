package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.hopproof.core.path.Asn;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.store.Access;

/** Changes what a network's commitments seal and claim. Each call commits a new epoch. */
final class CommitmentEndpoints {
    private static final Change NEW_EPOCH = PolicyChanges.requestEpoch();

    private record Acknowledgement(long asn, int epoch, boolean replicated) {}

    private CommitmentEndpoints() {}

    static List<Endpoint> createEndpoints() {
        return List.of(
                createChange("sealing/enable", PolicyChanges.setSealing(true).andThen(NEW_EPOCH)),
                createChange("sealing/disable", PolicyChanges.setSealing(false).andThen(NEW_EPOCH)),
                createChange(
                        "policy/reset-claim", PolicyChanges.resetProviderClaim().andThen(NEW_EPOCH)));
    }

    private static Endpoint createChange(String path, Change change) {
        return new Endpoint(HttpMethod.POST, path, Access.OPERATOR, request -> {
            request.getQuery().checkNames(ApiRequest.FORCE);
            return request.submitChange(change)
                    .thenApply(receipt ->
                            new Acknowledgement(Asn.toLong(request.getNode().getAsn()), receipt.epoch(), true));
        });
    }
}
