package org.hopproof.verifier.fetch;

/** The paths that wait for answers, on any event loop. A waiter stands for one end of one path. */
public interface Waiters {
    /** The end has answered provider, so its hop needs no further question. */
    int PROVIDER = 0;

    /** Another answer, a new epoch or the end of a search: a further question may follow. */
    int CHANGED = 1;

    /** A lookup got no valid answer, or a live question has failed. */
    int MISSED = 2;

    /** A lookup was for a bundle that the relay still awaits. */
    int AWAITED = 3;

    /** A sealed answer has the peer key. Like {@link #CHANGED}. */
    int PEER = 4;

    /**
     * Reports the outcome for which {@code waiter} has waited. It is called under a cache's lock, and runs no stage.
     *
     * @param epoch for {@link #PROVIDER} and {@link #PEER}, that of the verified answer, which is current in the caller's directory
     */
    void wakeWaiter(long waiter, int outcome, int epoch);

    /** Follows the last {@link #wakeWaiter} of a batch, under no lock. */
    void runStages();
}
