package org.hopproof.prover.state;

import java.util.random.RandomGenerator;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.proto.NetworkState;

/**
 * One atomic change of a network's record.
 *
 * @param isForced whether its epoch may replace a served bundle although no relay has the new one
 */
public record Change(Kind kind, Update update, boolean isForced) {
    public enum Kind {
        ORDINARY,
        /** Gives all three lists, and so may replace a commitment that no record opens. */
        WHOLE_POLICY,
        /** May be written beside a commitment that no record opens, and leaves that in place for a {@link #WHOLE_POLICY}. */
        TAKEOVER,
        /** A charge or a disclosure. It has no timeout, and may use the space that other changes leave free. */
        CHARGE,
        /** Ends a conflict, starting from this host's record. */
        KEEP_CACHED,
        /** Ends a conflict, starting from the log's record. */
        KEEP_LOGGED
    }

    /** It runs again if another write gets in first, so it must have no side effect. */
    @FunctionalInterface
    public interface Update {
        /** Raises {@link org.hopproof.core.BadInputException} to refuse the change. */
        NetworkState apply(NetworkState state, Context context);
    }

    /** All that an update may read besides the record. */
    public record Context(Directory directory, long wallMillis, RandomGenerator random) {}

    /**
     * The result of an acknowledged change.
     *
     * @param policyVersion the version right after the change
     * @param epoch the epoch of the write that held it, or 0 without a policy
     */
    public record Receipt(long policyVersion, int epoch) {}

    public static Change of(Update update) {
        return of(Kind.ORDINARY, update);
    }

    static Change of(Kind kind, Update update) {
        return new Change(kind, update, false);
    }

    public Change withForce() {
        return new Change(kind, update, true);
    }

    public Change withTakeover() {
        return new Change(Kind.TAKEOVER, update, isForced);
    }

    /** Returns one change that applies this one and then {@code next}, or neither. It has this one's kind. */
    public Change andThen(Change next) {
        return new Change(kind, (state, context) -> next.update.apply(update.apply(state, context), context), isForced);
    }

    /** Keeps one of two conflicting records whole. The budget is then spent, and the free subjects are united. */
    public static Change resolveConflict(boolean keepsCached) {
        return of(keepsCached ? Kind.KEEP_CACHED : Kind.KEEP_LOGGED, (state, context) -> state);
    }

    boolean isResolution() {
        return kind == Kind.KEEP_CACHED || kind == Kind.KEEP_LOGGED;
    }
}
