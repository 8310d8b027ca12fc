package org.hopproof.verifier.evaluation;

import org.hopproof.core.policy.Policy;
import org.hopproof.verifier.fetch.AnswerRequest;
import org.jspecify.annotations.Nullable;

/** One path on its way to a verdict. Pooled, and confined to one event loop. */
@SuppressWarnings("NullAway.Init")
public final class PathRequest extends AnswerRequest {
    /** Chosen by the source. */
    public long requestId;

    /** Replaces the verifier's own policy in a dry run. */
    public @Nullable Policy proposedPolicy;

    /** Whether this background request repeats one that lacked an answer. Those have a limit of their own. */
    public boolean isRetry;

    /** Whether this background request asks nothing. */
    public boolean isCacheOnly;

    final int id;
    RequestSource source;
    long arrivalMillis;

    /** When the request began to wait for its first round. */
    long sentMillis;

    /** When the request stops trusting its first guesses and asks for every missing answer. */
    long hedgeMillis;

    /** The longest round trip among the questions of the first round. */
    int roundTripMillis;

    /** The memory that the request is charged while it waits, or 0. */
    int chargedBytes;

    /** Whether the admission controller has let the request send questions. */
    boolean isAdmitted;

    PathRequest(int id, int loopIndex) {
        this.id = id;
        handle = (long) loopIndex << 24 | id;
    }

    static int getId(long handle) {
        return (int) handle & 0xFF_FFFF;
    }

    /** Changes the handle, so that the queries and queues that hold the old one no longer resume the request. */
    void renewHandle() {
        handle += 1L << 32;
        awaitedAnswerCount = 0;
    }
}
