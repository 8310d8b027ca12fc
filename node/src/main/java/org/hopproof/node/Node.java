package org.hopproof.node;

import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.store.Access;
import org.hopproof.verifier.NetworkVerifier;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.WatchedTable;
import org.jspecify.annotations.Nullable;

/** One network's prover and verifier. Thread-safe. */
public final class Node {

    private final Prover prover;
    private final NetworkVerifier verifier;

    Node(Prover prover, NetworkVerifier verifier) {
        this.prover = prover;
        this.verifier = verifier;
    }

    public int getAsn() {
        return prover.getAsn();
    }

    public Prover getProver() {
        return prover;
    }

    public Verifier getVerifier() {
        return verifier;
    }

    public WatchedTable getWatchedTable() {
        return verifier;
    }

    /** Forgets half of the cached answers, so that a warm-up keeps asking questions. */
    public void evictAnswers() {
        verifier.evictAnswers();
    }

    public Budget getBudget() {
        return prover.getBudget();
    }

    /** Returns what {@code credential} may do on this network, or null when it is not one of this network's. */
    public @Nullable Access authenticate(String credential) {
        return prover.authenticate(credential);
    }

    /** Returns the number of hop questions put to this network since the host started. */
    public long getReceivedQuestionCount() {
        return prover.getReceivedQuestionCount();
    }
}
