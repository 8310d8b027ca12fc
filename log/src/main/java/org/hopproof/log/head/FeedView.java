package org.hopproof.log.head;

import org.hopproof.log.register.LogState;
import org.hopproof.log.wire.DirectoryUpdate;
import org.jspecify.annotations.Nullable;

/**
 * What a replica serves at one position in the log. Immutable.
 *
 * @param appliedIndex the Raft index; it counts private writes, so no member may learn it
 * @param deltas end at the head of the state's directory
 */
public record FeedView(long appliedIndex, LogState state, RecentDeltas deltas, byte[] directoryDigest) {
    private static final int SNAPSHOT_BYTES_PER_ASN = 160;

    /** Returns the deltas after {@code height}, or null if they are gone or longer than a snapshot divided by {@code divisor}. */
    public @Nullable DirectoryUpdate findUpdate(long height, int divisor) {
        return deltas.findUpdate(
                height, (long) SNAPSHOT_BYTES_PER_ASN * state.directory().getSize() / divisor);
    }
}
