package org.hopproof.verifier.watch;

import java.util.Arrays;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.path.PathEncoder;

/** An announcement or a withdrawal in an {@link UpdateQueue}. Mutable and reused; not thread-safe. */
final class QueuedUpdate {
    /** A longer array of communities is not kept for the next update. */
    private static final int MAX_RETAINED_LENGTH = 3 * 128;

    long routeId;
    boolean isWithdrawal;

    // The other fields are those of an announcement.

    final NormalizedPath path = new NormalizedPath();

    /** Has only the prefix and, unless {@link #repeatsPath}, the communities. */
    final Update attributes = new Update();

    /** Whether the previous update is an announcement of the same table, path and communities. */
    boolean repeatsPath;

    /** Whether the route gets the path of {@link #templateRouteId}. It then has no {@link #path} or {@link #attributes}. */
    boolean hasTemplate;

    long templateRouteId;

    /** The {@link PathEncoder#hashPath}, if {@link #hasKey}. */
    long key;

    long arrivalMillis;

    /** Before the update is applied, a hint for prefetches. Afterwards, the route's path. */
    int pathId;

    /** After the update is applied: its route, if that gets the stored result of its path, or {@link WatchedPaths#NO_ROUTE}. */
    int routeWithResult;

    boolean hasKey() {
        return !isWithdrawal && !repeatsPath && !hasTemplate;
    }

    /** Copies the communities of {@code update}, from which {@link #path} was loaded, and computes the key. */
    void loadCommunities(Update update) {
        int length = 3 * update.communityCount;
        if (attributes.communities.length > Math.max(length, MAX_RETAINED_LENGTH)) {
            attributes.communities = new int[MAX_RETAINED_LENGTH];
        }
        System.arraycopy(update.communities, 0, attributes.resizeCommunities(update.communityCount), 0, length);
        key = PathEncoder.hashPath(path, update);
    }

    /** Returns whether this update has {@code otherPath} and the communities of {@code other}. */
    boolean hasAttributes(NormalizedPath otherPath, Update other) {
        // Unrelated routes nearly always differ in their origins.
        return path.asns[0] == otherPath.asns[0]
                && path.getRole() == otherPath.getRole()
                && Arrays.equals(path.asns, 0, path.length, otherPath.asns, 0, otherPath.length)
                && Arrays.equals(
                        attributes.communities,
                        0,
                        3 * attributes.communityCount,
                        other.communities,
                        0,
                        3 * other.communityCount);
    }
}
