package org.hopproof.prover;

import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.jspecify.annotations.Nullable;

/**
 * Whether a prover answers questions.
 *
 * @param epoch the epoch that it can prove, or 0
 * @param operatorAction the cause and the remedy, if the state lasts until the operator acts
 */
public record ProverStatus(State state, int epoch, @Nullable String operatorAction) {
    static final ProverStatus STARTING = new ProverStatus(State.STARTING, 0, null);
    static final ProverStatus REPLACED = new ProverStatus(
            State.MOVED,
            0,
            "another process has started with this host's key; stop one of the two, and restart the other");
    static final ProverStatus ROOT_MISMATCH = new ProverStatus(
            State.FAILED,
            0,
            "the tree that this host builds from the network's record lacks the logged root; see its log file");

    /** {@link StateStatus} describes those of the same name. */
    public enum State {
        /** Waiting for the log, building the tree, or binding and committing for the first time. */
        STARTING,
        READY,
        NOT_ADMITTED,
        ACCESS_DENIED,
        NO_POLICY,
        NO_RECORD,
        CONFLICT,
        UNREADABLE,
        NEWER_FORMAT,
        COMMITMENT_LOST,
        KEYS_LOST,
        FAILED,

        /** The record does not list this host, or another process has its key. */
        MOVED
    }

    /** Returns the status of a prover that has no tree to answer from. */
    static ProverStatus createWithoutTree(StateView view) {
        State state = switch (view.status()) {
            case STARTING, READY -> State.STARTING;
            case NO_POLICY -> State.NO_POLICY;
            case NOT_ADMITTED -> State.NOT_ADMITTED;
            case ACCESS_DENIED -> State.ACCESS_DENIED;
            case NO_RECORD -> State.NO_RECORD;
            case REMOVED -> State.MOVED;
            case CONFLICT -> State.CONFLICT;
            case UNREADABLE -> State.UNREADABLE;
            case NEWER_FORMAT -> State.NEWER_FORMAT;
            case COMMITMENT_LOST -> State.COMMITMENT_LOST;
            case KEYS_LOST -> State.KEYS_LOST;
        };
        return state == State.STARTING ? STARTING : new ProverStatus(state, 0, view.describeStatus());
    }

    String describeCause() {
        return operatorAction == null ? StateStatus.STARTING.getDescription() : operatorAction;
    }
}
