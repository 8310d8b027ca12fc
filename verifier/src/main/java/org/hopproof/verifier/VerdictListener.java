package org.hopproof.verifier;

import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.watch.PrefixSource;
import org.jspecify.annotations.Nullable;

/**
 * Receives a session's results on the session's event loop. It must not block or call back into a session. The
 * result is reused after the call.
 */
public interface VerdictListener {
    void onVerdict(long requestId, Result result);

    /** Reports that the verdict, the reason, a flag or the leaking hops of a watched route differ from the last report. */
    default void onVerdictChange(long routeId, Result result) {}

    /**
     * Reports that the verifier closes the session, because it could not refresh the watched routes in time. Their verdicts
     * no longer hold, so a listener that watches routes must end its client's connection.
     */
    default void onSessionAbort(String cause) {}

    /**
     * Returns whether {@link #onStaleMark} ends the verdicts of all watched routes for this listener. Otherwise the session
     * is aborted if its routes cannot each be told in time.
     */
    default boolean acceptsStaleMark() {
        return false;
    }

    /**
     * Sets or clears the stale mark, for a listener that accepts it. It is set when the log becomes stale, and cleared once
     * every watched route has been told. While it is set, each verdict counts as Unknown, and each proven leak as held.
     */
    default void onStaleMark(boolean isSet) {}

    /** Returns whether results wait to be read, so that refreshes should pause for as long as their deadline allows. */
    default boolean isCongested() {
        return false;
    }

    /** Follows each burst of results, so that the listener can send what it has buffered. */
    default void onFlush() {}

    /** Returns the store that has the prefixes of the announced routes, or null if each update has its own. */
    default @Nullable PrefixSource getPrefixSource() {
        return null;
    }
}
