package org.hopproof.verifier.evaluation;

import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.fetch.Querier;

/** Submits requests on behalf of one network, and receives their results. Confined to one event loop. */
public abstract class RequestSource {
    protected final OwnPolicy ownPolicy;
    protected final Querier querier;

    /** The requests that have not ended yet. */
    int waitingCount;

    protected RequestSource(OwnPolicy ownPolicy, Querier querier) {
        this.ownPolicy = ownPolicy;
        this.querier = querier;
    }

    /** Receives the one result of a request. Both arguments are reused after the call. */
    protected abstract void completeRequest(PathRequest request, Result result);

    /** Reports that {@code prover} refuses the answer about {@code subject} that could prove a leak. */
    protected void reportBlockedHop(int prover, int subject) {}

    /** Reports that a question has ended for which the request with {@code requestId} had waited until its deadline. {@code isLast} holds if it waited for no other. */
    protected void handleLateOutcome(long requestId, boolean isLast) {}
}
