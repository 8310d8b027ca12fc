package org.hopproof.verifier.path;

import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/** The copy of an update that waits for the rest of its batch. Mutable and reused; not thread-safe. */
public final class QueuedUpdate {
    /** A longer array of communities is not kept for the next update. */
    private static final int MAX_RETAINED_LENGTH = 3 * 128;

    public final NormalizedPath path = new NormalizedPath();

    /** Has only the prefix and the communities. */
    public final Update attributes = new Update();

    /** The route id or the request id. */
    public long id;

    public long arrivalMillis;

    /** Of an announcement: its {@link PathEncoder#hashPath}. */
    public long key;

    /** Of an announcement: the id that its table had for {@link #key} before the batch. Only a hint for prefetches. */
    public int likelyPathId;

    /** Of an applied announcement: its route, if that gets the stored result of its path, and otherwise -1. */
    public int routeWithResult;

    /** Of an announcement: whether the host's memory for routes is used up. */
    public boolean isMemoryExhausted;

    /** Copies {@code update}, which {@code verifierAsn} has received. Returns why it is malformed, or null. */
    public @Nullable String loadUpdate(Update update, int verifierAsn) {
        String error = path.loadUpdate(update, verifierAsn);
        if (error != null) {
            return error;
        }
        attributes.copyPrefix(update);
        int length = 3 * update.communityCount;
        if (attributes.communities.length > Math.max(length, MAX_RETAINED_LENGTH)) {
            attributes.communities = new int[MAX_RETAINED_LENGTH];
        }
        int[] communities = attributes.resizeCommunities(update.communityCount);
        if (length > 0) {
            System.arraycopy(update.communities, 0, communities, 0, length);
        }
        return null;
    }
}
