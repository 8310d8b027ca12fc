package org.hopproof.lab.bench;

/**
 * What the workers of a distributed run agree on, so that they need not talk to each other.
 *
 * @param startWallMillis when the first phase starts; later phases follow at offsets that depend on the parameters only
 * @param verifierSeed the seed of the order in which phases use up the cold verifiers
 * @param skippedVerifierCount the verifiers in that order which earlier runs have used
 */
public record WorkerSchedule(long startWallMillis, long verifierSeed, int skippedVerifierCount) {}
