package org.hopproof.node.prover;

import org.jspecify.annotations.Nullable;

/**
 * Whether a prover answers questions.
 *
 * @param epoch the epoch that it can prove, or 0
 * @param operatorAction the cause and the remedy, if the state lasts until the operator acts
 */
public record ProverStatus(State state, int epoch, @Nullable String operatorAction) {
    public enum State {
        /** Waiting for the log, rebuilding trees, or binding and committing for the first time. */
        STARTING(null),
        READY(null),
        NOT_ADMITTED(
                "the directory does not list this network as a member; send its admission request to the federation operator"),
        ACCESS_DENIED(
                "the log refuses this host, so the network is not admitted yet, was revoked, or runs elsewhere with newer keys; send its admission request to the federation operator, or restore a newer backup"),
        NO_POLICY("no policy is committed; run 'hopproof policy set'"),
        INITIAL_POLICY_REJECTED(
                "the initial policy names an ASN that the directory does not list; ask the federation operator to list it, or run 'hopproof policy set'"),
        COMMITMENT_LOST(
                "the store cannot open the root that the log holds, as after an old disk or backup; run 'hopproof policy set' with the current policy, or restore a newer backup"),
        KEYS_LOST(
                "the directory holds other keys than the store, as after a key rotation; restore a newer backup, or have the network revoked, run 'hopproof init' and have it admitted again"),
        MOVED("the directory binds this network to another host; to run it here, use 'hopproof move'");

        private final @Nullable String operatorAction;

        State(@Nullable String operatorAction) {
            this.operatorAction = operatorAction;
        }
    }

    static ProverStatus of(State state, int epoch) {
        return new ProverStatus(state, epoch, state.operatorAction);
    }

    String describeCause() {
        return operatorAction == null ? "the node is starting or waiting for the log; try again" : operatorAction;
    }
}
