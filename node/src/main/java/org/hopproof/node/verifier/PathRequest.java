package org.hopproof.node.verifier;

import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.jspecify.annotations.Nullable;

/** One path on its way to a verdict. Pooled, and confined to one event loop. */
@SuppressWarnings("NullAway.Init")
final class PathRequest {
    /** Receives the one result of a request. Both arguments are reused after the call. */
    interface Owner {
        void completeRequest(PathRequest request, Result result);
    }

    final int id;
    final NormalizedPath path = new NormalizedPath();

    /** Holds the prefix of a route that is not watched, for the leak listeners. */
    final Update route = new Update();

    NetworkVerifier verifier;
    Owner owner;
    long requestId;

    /** Replaces the verifier's cache when the request asked for proofs. */
    @Nullable
    EvidenceCollector evidence;

    /** Replaces the verifier's own policy in a dry run. */
    @Nullable
    Policy proposedPolicy;

    /** Background work limits itself, so the limit on waiting requests does not apply to it. */
    boolean isBackground;

    /** The time left for the request. With 0 it is refused as overload unless the cache decides it. */
    int timeLimitMillis;

    /** Whether the request is in {@link HeldRequests}, which counts as one awaited answer. */
    boolean isHeld;

    boolean wasHeld;

    /** Whether the result lacks an answer that a later attempt might get. */
    boolean isRetryable;

    int round;
    int awaitedAnswerCount;
    int deadlineMillis;

    /** Changes on completion, which invalidates the handles that queries and the deadline queue hold. */
    int generation;

    PathRequest(int id) {
        this.id = id;
    }

    long getHandle() {
        return (long) generation << 32 | id;
    }

    LinkCache getCache() {
        return evidence == null ? verifier.cache : evidence.cache;
    }
}
