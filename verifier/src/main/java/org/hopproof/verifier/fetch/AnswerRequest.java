package org.hopproof.verifier.fetch;

import org.hopproof.core.path.NormalizedPath;

/**
 * A path for which answers are fetched. An end of one of its hops has the index {@code 2 * hop} for the sender and
 * {@code 2 * hop + 1} for the receiver. Confined to one event loop.
 */
@SuppressWarnings("NullAway.Init")
public class AnswerRequest {
    public final NormalizedPath path = new NormalizedPath();
    public Querier querier;

    /** What {@link Waiters} gets when an awaited question ends. Bits 24 to 31 are the loop's index. */
    public long handle;

    // Set by the caller of AnswerFetcher.fetchAnswer.

    /** Whether the request may wait for a question. */
    public boolean mayWait;

    /** Whether it may also send one. */
    public boolean maySend;
    /** Whether no router waits for the result. Background work limits itself, so it is neither queued nor refused. */
    public boolean isBackground;
    /** Whether the request's first round is overdue, so that it asks for every missing answer. */
    public boolean isHedged;

    /** How often the request has had all the answers that it waited for. */
    public int round;
    /** If the round trips of a link's ends add up to more, a missed lookup is followed by questions to both. */
    public int maxTwoRoundsMillis;

    // Set by the fetcher, and cleared by the caller.

    public int awaitedAnswerCount;

    /** Whether a question was left out for lack of {@link #maySend}, or for the transport's back pressure. */
    public boolean isBlocked;

    /** The epoch in which the prover's own leaf answers not_provider for a subject without a leaf, or 0. */
    public int exclusionEpoch;

    /** Whether another event loop changed a link after the caller read it. */
    public boolean isOutdated;

    /** Whether a missing answer might be given to a later attempt. */
    public boolean isRetryable;

    /** Whether an answer is missing that a valid link token would have got. */
    public boolean lacksLinkToken;

    public static int getLoopIndex(long handle) {
        return (int) handle >>> 24;
    }
}
