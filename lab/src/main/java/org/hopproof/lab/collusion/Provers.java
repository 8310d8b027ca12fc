package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The provers of a federation, as a coalition observes them: the lab's real ones, or the model that is the control. */
interface Provers {
    /** What the coalition sees of one question. It is told exactly whether the question was charged. */
    enum Observation {
        REFUSED,
        PROVIDER,
        FREE,
        CHARGED
    }

    /** A suspected link between {@code prover} and {@code subject}, and the colluder that asks about it. */
    record LinkQuery(int querier, int prover, int subject) {
        LinkQuery reverse() {
            return new LinkQuery(querier, /* prover= */ subject, /* subject= */ prover);
        }
    }

    record LinkObservation(Observation proverEnd, Observation subjectEnd, boolean isPeeringProven) {}

    /** Asks both ends of each suspected link about the other, without the link's tokens. */
    List<LinkObservation> queryBothEnds(List<LinkQuery> queries);

    /** Asks {@code prover} about each of {@code subjects} without a token, and returns how many it answered. */
    int countAnswers(int querier, int prover, int[] subjects);

    /** Has each of {@code verifiers} verify a route without tokens over each provider link of {@code customer}. */
    void verifyProviderLinks(int customer, int[] verifiers);

    void resetBudget(int asn) throws IOException;

    /** Replaces one peer of {@code asn} in a new epoch. */
    void replacePeer(int asn, int removedPeer, int addedPeer) throws IOException;

    /**
     * Resets the budget of {@code target}, and has each of {@code verifiers} verify {@code path} without tokens. A
     * colluder then asks about {@code paidSubjects}, whose answers the verifiers have cached. Returns the charges that the
     * budget shows afterwards.
     */
    RouteCost measureRouteCost(int target, int[] verifiers, int[] path, Set<Integer> paidSubjects) throws IOException;
}
