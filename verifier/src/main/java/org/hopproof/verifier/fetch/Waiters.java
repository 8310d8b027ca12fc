package org.hopproof.verifier.fetch;

import java.util.function.Consumer;

/** The requests that wait for answers, on any event loop. */
public interface Waiters {
    /** Reports that one of a request's questions has ended. */
    void resumeRequest(long handle);

    /** Like {@link #resumeRequest}, but the request, which is of this event loop, does not wait for its other questions. */
    void interruptRequest(long handle);

    /** Runs {@code task} on the event loop with {@code loopIndex}, with that loop's runner. */
    void executeOnLoop(int loopIndex, Consumer<QueryRunner> task);
}
