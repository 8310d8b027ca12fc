package org.hopproof.prover;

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
        CATCHING_UP(
                "this host is behind the log and waits for a copy from another host of the network; if no host has one, restore a newer backup or see 'Every host is behind' in the failover guide"),
        SECRETS_OUTDATED(
                "the log records a change of credentials, tokens, blocks or limits that the store lacks, as after an old disk or backup; restore a newer backup, or run 'hopproof rotate all'"),
        COMMITMENT_LOST(
                "the store cannot open the root that the log holds, as after an old disk or backup; run 'hopproof policy set' with the current policy, or restore a newer backup"),
        KEYS_LOST(
                "the directory holds other keys than the store, as after a key rotation; restore a newer backup, or have the network revoked, run 'hopproof init' and have it admitted again"),
        FAILED("the node has stopped following the log after an internal error; see its log file and restart it"),
        MOVED(
                "the network runs on another host, or on another copy of this one; to run it here, stop both and use 'hopproof move'");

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
