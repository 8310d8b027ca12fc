package org.hopproof.verifier;

import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.OwnPolicy;
import org.hopproof.verifier.evaluation.PathSource;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.PathStore;

/**
 * Holds paths that are verified once, until they have had their results. Records are only appended, and are dropped
 * together when none is in use. Confined to one event loop.
 */
final class RequestTable extends PathSource {
    /** Under a load without a pause, a table of this size is left to drain, and another takes the new paths. */
    private static final int MAX_BYTES = 1 << 16;

    private final Session session;
    private int usedCount;

    RequestTable(OwnPolicy ownPolicy, Querier querier, Backlog backlog, Session session) {
        super(ownPolicy, querier, new PathStore(), backlog);
        this.session = session;
    }

    boolean isFull() {
        return store.getByteCount() >= MAX_BYTES;
    }

    /** Returns the id of the path that {@code encoder} holds. */
    int addRequest(long requestId, PathEncoder encoder) {
        usedCount++;
        return store.appendPath(encoder, requestId);
    }

    @Override
    protected void completePath(Evaluation evaluation, Result result) {
        session.completeRequest(store.getKey(evaluation.getPathId()), result);
    }

    @Override
    protected void releasePath(int pathId) {
        if (--usedCount == 0) {
            store.clear();
        }
    }
}
