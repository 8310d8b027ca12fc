package org.hopproof.lab.bench;

import java.io.IOException;

/**
 * What the workers of a distributed run agree on, so that they need not talk to each other once it has started.
 *
 * @param startTime when the first phase starts; later phases follow at offsets that depend on the parameters only
 * @param verifierSeed the seed of the order in which phases use up the cold verifiers
 * @param skippedVerifierCount the verifiers in that order which earlier runs have used
 */
public record WorkerSchedule(StartTime startTime, long verifierSeed, int skippedVerifierCount) {
    /** A worker first asks for the time when it has prepared the first phase. */
    @FunctionalInterface
    public interface StartTime {
        /** Returns the same Unix time on every call. The first may wait for the other workers. */
        long awaitWallMillis() throws IOException;
    }
}
